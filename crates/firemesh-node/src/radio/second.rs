//! The second radio of a node that joins two nets.

use std::io;

use firemesh_log::fold_callsign;
use firemesh_proto::{Input, Output, Protocol};
use firemesh_types::{LinkId, Monotonic, SecondRadioStatus};
use serde::Deserialize;

use super::stand_in::{StandInConfig, StandInRadio};
use super::udp::{UdpConfig, UdpRadio};
use super::{Radio, RadioConfig};
use crate::airtime::AirtimeMeter;
use crate::clock::read_monotonic_clock;
use crate::setting::{SettingError, ensure_setting};

/// The `[second_radio]` table.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecondRadioConfig {
    /// The net in the certificates of the units on this radio, or `""` for those without one.
    net: String,
    udp: Option<UdpConfig>,
    stand_in: Option<StandInConfig>,
}

pub(crate) struct SecondRadio {
    pub radio: Box<dyn Radio>,
    sent_airtime: AirtimeMeter,
    heard_airtime: AirtimeMeter,
}

impl SecondRadioConfig {
    pub(crate) fn validate(&self, first: Option<&RadioConfig>) -> Result<(), SettingError> {
        ensure_setting!(
            "second_radio",
            first.is_some(),
            "[second_radio] needs [radio.udp]"
        );
        ensure_setting!(
            "second_radio",
            self.udp.is_some() != self.stand_in.is_some(),
            "[second_radio] needs the table [second_radio.udp], and no other"
        );
        if let (Some(second), Some(RadioConfig::Udp(first))) = (&self.udp, first) {
            second
                .validate()
                .map_err(|error| error.rename_table("radio.udp", "second_radio.udp"))?;
            let [first_address, address] = [first, second].map(UdpConfig::get_listen_address);
            let interfaces = first.interface.as_ref().zip(second.interface.as_ref());
            ensure_setting!(
                "second_radio.udp",
                first_address != address
                    || interfaces.is_some_and(|(first, second)| first != second),
                "both radios listen on {address}; give each its own interface or port"
            );
        }
        Ok(())
    }

    /// Returns the name as certificates hold it.
    pub(crate) fn get_net(&self) -> Option<String> {
        Some(fold_callsign(self.net.trim())).filter(|net| !net.is_empty())
    }
}

impl SecondRadio {
    pub fn open(config: &SecondRadioConfig) -> anyhow::Result<Self> {
        let radio: Box<dyn Radio> = match (&config.udp, &config.stand_in) {
            (Some(config), _) => Box::new(UdpRadio::open(config)?),
            (None, Some(config)) => Box::new(StandInRadio::open_second(config)?),
            (None, None) => anyhow::bail!("missing table [second_radio.udp]"),
        };
        let create_meter = || AirtimeMeter::new(radio.get_profile(), read_monotonic_clock());
        Ok(Self {
            sent_airtime: create_meter(),
            heard_airtime: create_meter(),
            radio,
        })
    }

    pub fn receive_events(
        &mut self,
        protocol: &mut dyn Protocol,
        outputs: &mut Vec<Output>,
    ) -> io::Result<()> {
        super::pass_events(
            &mut *self.radio,
            LinkId::SECONDARY,
            Monotonic::default(),
            protocol,
            outputs,
            |event| {
                if let super::RadioEvent::Frame(frame) = event {
                    self.heard_airtime.count_frame(frame);
                }
            },
        )
    }

    /// Returns `output` unless it is for this radio.
    pub fn apply_output(&mut self, output: Output) -> Option<Output> {
        match output {
            Output::Transmit {
                link: LinkId::SECONDARY,
                frame,
                frame_type,
            } => {
                self.sent_airtime.count_frame(&frame);
                self.radio.transmit(frame, frame_type);
            }
            Output::LoadHopKey(LinkId::SECONDARY, key) => self.radio.load_hop_key(key),
            Output::LoadFallbackHopKey(LinkId::SECONDARY, key) => {
                self.radio.load_fallback_hop_key(key)
            }
            Output::ScheduleHopKeys(LinkId::SECONDARY, loads) => {
                self.radio.schedule_hop_keys(loads)
            }
            output => return Some(output),
        }
        None
    }

    /// Sends what is due. Returns when to poll the protocol and call this again, if that is needed.
    pub fn flush(
        &mut self,
        now: Monotonic,
        protocol: &mut dyn Protocol,
        outputs: &mut Vec<Output>,
    ) -> io::Result<Option<Monotonic>> {
        let outcome = self.radio.flush(now)?;
        if outcome.sent_frame_count == 0 {
            return Ok(outcome.next_flush);
        }
        let input = Input::FramesSent(LinkId::SECONDARY, outcome.sent_frame_count);
        protocol.handle_input(read_monotonic_clock(), input, outputs);
        Ok(Some(now))
    }

    pub fn complete_status(&mut self, now: Monotonic, status: &mut SecondRadioStatus) {
        status.radio_problem = self.radio.get_problem().map(str::to_owned);
        status.sent_airtime_fraction = self.sent_airtime.take_fraction(now);
        status.heard_airtime_fraction = self.heard_airtime.take_fraction(now);
        (status.dropped_frames)
            .insert("undecryptable".into(), self.radio.get_undecryptable_count());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn net_matches_the_certificates_in_any_case_and_unicode_form() {
        for (text, expected) in [(" SU\u{308}D ", Some("s\u{fc}d")), (" ", None)] {
            let config: SecondRadioConfig = toml::from_str(&format!("net = '{text}'")).unwrap();
            assert_eq!(config.get_net().as_deref(), expected);
        }
    }
}
