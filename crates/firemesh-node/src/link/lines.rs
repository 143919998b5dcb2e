//! Text protocols on a link.

use std::io::{self, BufRead, Read};

/// gpsd's longest line is 10,240 bytes. A longer one is read in pieces, which do not parse.
pub(crate) const MAX_LINE_BYTES: u64 = 16_384;

/// Calls `handle_line` with each line of `reader` until its end, in bounded memory.
pub(crate) fn read_lines(
    mut reader: impl BufRead,
    mut handle_line: impl FnMut(&[u8]),
) -> io::Result<()> {
    let mut line = Vec::new();
    while (&mut reader)
        .take(MAX_LINE_BYTES)
        .read_until(b'\n', &mut line)?
        > 0
    {
        handle_line(&line);
        line.clear();
    }
    Ok(())
}
