//! Third-party sample files, which are not part of the repository.

use std::path::Path;

/// Returns `None`, and says that the test is skipped, if the sample is absent.
pub fn read_sample(relative_path: &str) -> Option<Vec<u8>> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/samples");
    let path = directory.join(relative_path);
    std::fs::read(&path)
        .inspect_err(|error| eprintln!("skipped: cannot read {}: {error}", path.display()))
        .ok()
}
