//! The order in which a holder sends the records that a requester lacks.

/// By the harm that the lack of a record does. Each precedes the records that answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// An open emergency, and any record that is no message.
    Emergency,
    /// An order to the requester, what ends one, and the acknowledgement of an open emergency.
    Instruction,
    /// A zone in effect, the withdrawal of a safety zone or an escape route, and a duty state.
    Warning,
    /// An order to other units, a text and an assignment.
    Information,
    /// The cancellation of an emergency or a hazard.
    Cancellation,
    /// A receipt or a tally.
    Receipt,
}
