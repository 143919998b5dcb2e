//! The signature checks that the tasks have requested from the driver.

use firemesh_log::VerifyJob;

/// The task that waits for a signature check. It is the job's id, since each has one at a time.
#[derive(Clone, Copy, strum::FromRepr)]
#[repr(u64)]
pub enum Verifier {
    Intake,
    Collector,
    NearUnits,
}

/// A signature check for the driver. Other nodes wait on an urgent one.
pub struct Verification {
    pub verifier: Verifier,
    pub job: VerifyJob,
    pub is_urgent: bool,
}
