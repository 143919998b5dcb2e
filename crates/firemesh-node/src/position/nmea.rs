//! An NMEA receiver on a link.

use std::cell::RefCell;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use firemesh_interop::nmea::{DATUM_QUERY, NmeaDecoder, contains_sentence};

use super::datum_flag::DatumFlag;
use super::flushing_reader::FlushingReader;
use super::sink::EpochSink;
use super::{SOURCE_LINK_OPTIONS, lock_mutex, read_sentences};
use crate::link::{Link, LinkAddress};

/// While the receiver is not known to be on WGS 84. Its declaration ends with each outage.
const DATUM_QUERY_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn start_receiver(
    address: LinkAddress,
    mut datum_flag: DatumFlag,
    sink: EpochSink,
) -> io::Result<Link> {
    let mut decoder = NmeaDecoder::default();
    if datum_flag.is_set() {
        decoder.await_datum();
    }
    let (decoder, sink) = (RefCell::new(decoder), Mutex::new(sink));
    Link::start(address, SOURCE_LINK_OPTIONS, move |link, reader| {
        // A UDP server also learns the node's address from this.
        link.send_bytes(DATUM_QUERY);
        // The first sentence repeats the query, because the receiver may not have been on.
        let mut queried_at: Option<Instant> = None;
        decoder.borrow_mut().reset_receiver();
        let reader =
            FlushingReader::wrap_reader(reader, &sink, || decoder.borrow_mut().flush_epoch());
        read_sentences(reader, |sentence| {
            let mut decoder = decoder.borrow_mut();
            lock_mutex(&sink).send_epochs(decoder.decode_line(sentence));
            lock_mutex(&sink).observe_datum(decoder.expects_other_datum());
            datum_flag.set_value(decoder.expects_other_datum());
            if let Some(problem) = decoder.describe_refusal() {
                link.health.record_problem(problem);
            }
            if contains_sentence(sentence) {
                link.health.record_message();
                if queried_at.is_none_or(|time| {
                    decoder.expects_other_datum() && time.elapsed() >= DATUM_QUERY_INTERVAL
                }) {
                    queried_at = Some(Instant::now());
                    link.send_bytes(DATUM_QUERY);
                }
            }
        })
    })
}
