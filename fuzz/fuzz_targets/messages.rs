//! Any message that a key can sign, with or without patches, and the stored file of messages.
#![no_main]

use firemesh_fuzz::fleet::{FLEET, START_MS};
use firemesh_fuzz::patch::{Patch, apply_patches, select_element};
use firemesh_log::{MessageStamp, SignedMessage};
use firemesh_replica::messages::{MessageContext, MessageStore, decode_log_entries};
use firemesh_replica::record_file::load_directory;
use firemesh_types::{MessageBody, MessageId, Monotonic};

/// The signer, the earlier message that it answers, its time, its serial, its body and patches.
type Step<'a> = (u8, u8, Option<i64>, u64, &'a [u8], Vec<Patch>);

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let directory = load_directory(&FLEET.authority.build_roster(), &[], &[0; 32]);
    let context = MessageContext {
        directory: &directory,
        now: Monotonic::default(),
        time_ms: Some(START_MS),
    };
    let resolve = |key| directory.get_certificate(key);
    let (mut store, mut messages) = (MessageStore::default(), Vec::<SignedMessage>::new());
    for (signer, target, time_ms, serial, body, patches) in steps {
        decode_log_entries(body).for_each(drop);
        let Ok(mut body) = postcard::from_bytes::<MessageBody>(body) else {
            continue;
        };
        let target = select_element(&messages, target);
        if let MessageBody::Cancellation { target: id, .. }
        | MessageBody::Receipt { message: id, .. }
        | MessageBody::Tally { order: id, .. } = &mut body
        {
            *id = target.map_or(MessageId::MIN, |target| target.get_message().id);
        }
        let emergency = target.filter(|_| matches!(body, MessageBody::Cancellation { .. }));
        let stamp = MessageStamp {
            time_ms,
            serial,
            nonce: 0,
        };
        let identity = select_element(&FLEET.rogues, signer).unwrap();
        let Ok(signed) = SignedMessage::sign(identity, stamp, body, emergency) else {
            continue;
        };
        let bytes = apply_patches(signed.get_bytes(), &patches);
        match SignedMessage::verify(&bytes, &resolve) {
            Ok(verified) => assert_eq!(verified, signed),
            Err(_) => assert_ne!(*bytes, **signed.get_bytes()),
        }
        store.merge_message(context, None, signed.clone());
        assert!(
            !store.merge_message(context, None, signed.clone()),
            "a repeat changes the store"
        );
        store.refresh_messages(context);
        messages.push(signed);
    }
});
