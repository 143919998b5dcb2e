//! What the events of every CoT destination are made from.

use std::net::IpAddr;
use std::time::Duration;

use firemesh_interop::cot::CotStyle;

use super::alert_list::AlertListClient;
use super::beacons::Beacons;
use super::drawings::UnsavedDrawings;
use super::input::SignedChats;
use crate::alerts::AlertEvaluator;
use crate::handle::NodeHandle;

#[derive(Clone)]
pub(super) struct EventSource {
    pub handle: NodeHandle,
    pub alerts: AlertEvaluator,
    pub alert_list: AlertListClient,
    pub beacons: Beacons,
    pub signed_chats: SignedChats,
    pub unsaved_drawings: UnsavedDrawings,
    pub send_perimeter: bool,
    pub input_from: Option<Vec<IpAddr>>,
    pub safety_zones_from: Vec<IpAddr>,
    pub style: CotStyle,
    pub batch_count: usize,
    pub batch_interval: Duration,
}
