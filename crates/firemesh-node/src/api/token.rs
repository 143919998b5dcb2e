//! The file that holds the bearer token.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};

const MIN_TOKEN_LENGTH: usize = 16;

/// Reads a bearer token, without the white space and byte-order mark that editors add.
pub fn read_token_file(path: &Path) -> anyhow::Result<String> {
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read the token file {}", path.display()))?;
    let token = text.trim_start_matches('\u{feff}').trim();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{}: a token must be {MIN_TOKEN_LENGTH} or more printable ASCII characters without spaces",
        path.display()
    );
    Ok(token.to_owned())
}
