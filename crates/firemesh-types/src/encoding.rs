//! Postcard encoding for hot paths.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// The library's own outputs call `memcpy` for each integer, which takes twice as long.
pub fn append_postcard(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, ByteSink(buffer)).expect("the sink cannot fail");
}

struct ByteSink<'a>(&'a mut Vec<u8>);

/// No integer's encoding is longer.
const MAX_VARINT_BYTES: usize = 10;

impl Flavor for ByteSink<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() <= MAX_VARINT_BYTES {
            true => bytes.iter().for_each(|byte| self.0.push(*byte)),
            false => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
