//! What the rules for links and jammers share.

/// Which jamming breaks a link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LinkRule {
    /// The definition of "connected".
    Promised,
    /// Without the limit on nominal loss.
    AnyLoss,
    /// Without keyed jammers, which a new hop key has to escape.
    IgnoreKeyed,
}

pub fn compute_squared_distance(first: [f32; 2], second: [f32; 2]) -> f32 {
    (first[0] - second[0]).powi(2) + (first[1] - second[1]).powi(2)
}
