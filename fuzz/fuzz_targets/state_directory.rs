//! The version file and the counter's two blocks. `rotating_node` covers the files' contents.
#![no_main]

use std::fs;

use firemesh_fuzz::patch::{Patch, apply_patches};
use firemesh_node::storage::StateDirectory;

libfuzzer_sys::fuzz_target!(|input: (Vec<Patch>, Vec<Patch>)| {
    let directory = tempfile::tempdir().unwrap();
    let open_state = || StateDirectory::open(directory.path(), None);
    let mut state = open_state().unwrap();
    state.counter.store(b"first").unwrap();
    state.counter.store(b"second").unwrap();
    drop(state);
    for (name, patches) in [("counter", input.0), ("version", input.1)] {
        let path = directory.path().join(name);
        fs::write(&path, apply_patches(&fs::read(&path).unwrap(), &patches)).unwrap();
    }
    let Ok(mut state) = open_state() else { return };
    assert!([&b""[..], b"first", b"second"].contains(&&state.stored.counter[..]));
    state.counter.store(b"third").unwrap();
    drop(state);
    assert_eq!(open_state().unwrap().stored.counter, b"third");
});
