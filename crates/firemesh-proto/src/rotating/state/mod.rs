//! The state that the node's tasks share. Nothing here sends a frame on its own.

pub mod backlog;
pub mod contact;
pub mod convergence;
pub mod coverage;
pub mod history;
pub mod ledger;
pub mod load;
pub mod outbox;
pub mod peers;
pub mod planner;
pub mod precedence;
pub mod push_audit;
pub mod radio;
pub mod store;
pub mod timing;
pub mod transit;
pub mod verification_pacer;
