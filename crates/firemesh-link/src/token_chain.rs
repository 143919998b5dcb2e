//! One-way chains that admit a relay's frames for the cost of a hash.
//!
//! A token proves only that its relay has sent a frame with that index. An overheard token fits
//! any body, so it limits the work that the relay's name can cause and never assigns blame.

use firemesh_types::UnitId;

pub type Token = [u8; 6];

/// About ten minutes of frames.
const CHAIN_LENGTH: usize = 1 << 15;

/// The relay's side.
pub struct TokenChain {
    /// The next token is last.
    unused: Vec<Token>,
}

impl TokenChain {
    pub fn new(relay: UnitId, session: u16, secret: Token) -> Self {
        let mut unused = Vec::with_capacity(CHAIN_LENGTH);
        (0..CHAIN_LENGTH as u16).rev().fold(secret, |token, index| {
            unused.push(token);
            compute_predecessor(relay, session, index, &token)
        });
        Self { unused }
    }

    /// Returns `None` when the chain is used up.
    pub fn take_token(&mut self) -> Option<(u16, Token)> {
        let index = (CHAIN_LENGTH - self.unused.len()) as u16;
        self.unused.pop().map(|token| (index, token))
    }
}

/// A receiver's side: the newest token that it has accepted.
#[derive(Clone, Copy, Debug)]
pub struct TokenAnchor {
    pub relay: UnitId,
    pub session: u16,
    pub index: u16,
    pub token: Token,
}

impl TokenAnchor {
    /// Returns whether `token` lies `step_count` steps back. Anyone who has seen the anchor can compute it.
    pub fn follows(&self, step_count: u16, token: &Token) -> bool {
        let hash = |token, index| compute_predecessor(self.relay, self.session, index, &token);
        (self.index.checked_sub(step_count))
            .is_some_and(|index| (index + 1..=self.index).rev().fold(self.token, hash) == *token)
    }

    /// Moves to `token` if it lies `step_count` steps ahead. Costs that many hashes.
    pub fn advance(&mut self, step_count: u16, token: &Token) -> bool {
        let Some(index) = self
            .index
            .checked_add(step_count)
            .filter(|_| step_count > 0 && *token != self.token)
        else {
            return false;
        };
        let hash = |token, index| compute_predecessor(self.relay, self.session, index, &token);
        let is_valid = (self.index + 1..=index).rev().fold(*token, hash) == self.token;
        if is_valid {
            (self.index, self.token) = (index, *token);
        }
        is_valid
    }
}

/// The salt makes each search for a 48-bit preimage good for one step of one chain.
fn compute_predecessor(relay: UnitId, session: u16, index: u16, token: &Token) -> Token {
    let mut input = [0; 12];
    input[..6].copy_from_slice(
        [relay.0, session, index]
            .map(u16::to_be_bytes)
            .as_flattened(),
    );
    input[6..].copy_from_slice(token);
    let hash = blake3::keyed_hash(b"firemesh relay token chain v1\0\0\0", &input);
    std::array::from_fn(|byte_index| hash.as_bytes()[byte_index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_token_of_the_same_chain_advances_the_anchor() {
        let mut chain = TokenChain::new(UnitId(7), 3, [1; 6]);
        let tokens: Vec<_> = std::iter::from_fn(|| chain.take_token())
            .map(|(_, token)| token)
            .collect();
        assert_eq!(tokens.len(), CHAIN_LENGTH);
        let mut anchor = TokenAnchor {
            relay: UnitId(7),
            session: 3,
            index: 2,
            token: tokens[2],
        };
        assert!(!anchor.advance(0, &tokens[2]));
        assert!(!anchor.advance(1, &tokens[1]));
        assert!(!anchor.advance(4, &tokens[7]));
        assert!(
            !TokenAnchor {
                session: 4,
                ..anchor
            }
            .advance(5, &tokens[7])
        );
        assert!(anchor.advance(5, &tokens[7]));
        assert_eq!(anchor.index, 7);
        assert!(anchor.follows(2, &tokens[5]) && !anchor.follows(2, &tokens[6]));
    }
}
