//! Updates, chains, certificates and proofs.
