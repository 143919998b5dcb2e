// SPDX-License-Identifier: MIT OR GPL-2.0-only
// 802.11 ad hoc broadcast. Channel access, interference, capture and decoding are ns-3's.

#pragma once

#include <ns3/config.h>
#include <ns3/double.h>
#include <ns3/node-container.h>
#include <ns3/rng-seed-manager.h>
#include <ns3/simulator.h>
#include <ns3/string.h>
#include <ns3/txop.h>
#include <ns3/wifi-mac-queue.h>
#include <ns3/wifi-mac.h>
#include <ns3/wifi-net-device.h>
#include <ns3/wifi-psdu.h>
#include <ns3/wifi-utils.h>
#include <ns3/yans-wifi-helper.h>
#include <ns3/yans-wifi-phy.h>

#include <functional>
#include <random>
#include <stdexcept>
#include <unordered_map>
#include <utility>

#include "propagation.h"

constexpr uint16_t IPV4_ETHER_TYPE = 0x0800;
// With a 7 dB noise figure, the noise floor of a 10 MHz channel is -97 dBm.
constexpr double NOISE_FIGURE_DB = 7.0;
// The weakest frame that is decoded, and that makes the carrier sense report a busy channel.
constexpr double SENSITIVITY_DBM = -92.0;
// Weaker signals do not count as interference. It is ns-3's default of -101 dBm in 20 MHz.
constexpr double INTERFERENCE_CUTOFF_DBM = -104.0103;
// 802.11 OFDM at 10 MHz. Each coverage class adds 3 us to the slot, for 450 m of range.
constexpr uint32_t BASE_SLOT_US = 13;
constexpr uint32_t SLOT_US_PER_COVERAGE_CLASS = 3;

struct Options {
    std::string wifi_mode = "OfdmRate3MbpsBW10MHz";
    uint32_t coverage_class = 34;
    uint32_t min_contention_window = 15;
    double host_jitter_ms = 2.0;
    double link_margin_db = 0.0;
    double capture_margin_db = 5.0;
    PerLinkClass path_loss_exponents = {4.0, 2.5, 2.0};
};

struct Frame {
    uint64_t id = 0;
    ns3::Time start, end;
    std::vector<size_t> receivers;
};

// Hands its transmissions to a callback. YansWifiChannel would schedule an event for every radio,
// however weak the signal, which takes a fifth of the run time.
class CallbackPhy : public ns3::YansWifiPhy {
  public:
    static ns3::TypeId GetTypeId() {
        static const ns3::TypeId type_id =
            ns3::TypeId("CallbackPhy").SetParent<YansWifiPhy>().AddConstructor<CallbackPhy>();
        return type_id;
    }

    void StartTx(ns3::Ptr<const ns3::WifiPpdu> ppdu, const ns3::WifiTxVector&) override {
        on_transmission(ppdu);
    }

    std::function<void(const ns3::Ptr<const ns3::WifiPpdu>&)> on_transmission;
};

struct CallbackPhyHelper : ns3::YansWifiPhyHelper {
    CallbackPhyHelper() {
        m_phy.at(0).SetTypeId(CallbackPhy::GetTypeId());
        // The base class requires a channel, which carries nothing.
        SetChannel(ns3::CreateObject<ns3::YansWifiChannel>());
    }
};

class WifiMedium {
  public:
    WifiMedium(const Options& options, uint64_t seed, PerLinkClass ranges_m,
               const std::vector<bool>& is_airborne)
        : options_(options), propagation_(is_airborne, ranges_m, options.path_loss_exponents),
          jitter_rng_(seed), radios_(is_airborne.size()) {
        ns3::RngSeedManager::SetRun(seed);
        const ns3::NetDeviceContainer devices = install_devices();
        for (size_t index = 0; index < radios_.size(); ++index) {
            radios_[index].device = ns3::DynamicCast<ns3::WifiNetDevice>(devices.Get(index));
            configure_radio(index);
        }
    }

    size_t get_radio_count() const { return radios_.size(); }

    Propagation& get_propagation() { return propagation_; }

    // The frame reaches the MAC after a uniform host latency. One radio's frames keep their order.
    void schedule_frame(const ns3::Time& time, size_t index, uint64_t frame_id, uint16_t length) {
        Radio& radio = radios_.at(index);
        const ns3::Time latency = ns3::Seconds(
            std::uniform_real_distribution(0.0, options_.host_jitter_ms / 1000.0)(jitter_rng_));
        radio.last_handover_time = Max(radio.last_handover_time, time + latency);
        ns3::Simulator::ScheduleWithContext(index, compute_delay(radio.last_handover_time),
                                            &WifiMedium::enqueue_frame, this, index,
                                            radio.flush_count, frame_id, length);
    }

    void flush_queue(size_t index) {
        Radio& radio = radios_.at(index);
        ++radio.flush_count;
        radio.device->GetMac()->GetTxop()->GetWifiMacQueue()->Flush();
    }

    // Returns the frames that every radio in range has received or lost by `time`.
    std::vector<Frame> advance_to(const ns3::Time& time) {
        ns3::Simulator::Stop(compute_delay(time));
        ns3::Simulator::Run();
        return std::exchange(completed_frames_, {});
    }

  private:
    struct Radio {
        ns3::Ptr<ns3::WifiNetDevice> device;
        ns3::Ptr<CallbackPhy> phy;
        ns3::Time last_handover_time;
        uint32_t flush_count = 0;
    };

    static ns3::Time compute_delay(const ns3::Time& time) {
        if (time < ns3::Simulator::Now()) {
            throw std::invalid_argument("TIME is before the last advance");
        }
        return time - ns3::Simulator::Now();
    }

    ns3::NetDeviceContainer install_devices() const {
        using ns3::DoubleValue, ns3::StringValue, ns3::TimeValue;
        // The harness limits each queue to 1,000 frames, and an IP radio does not expire them.
        ns3::Config::SetDefault("ns3::WifiMacQueue::MaxSize", StringValue("2000p"));
        ns3::Config::SetDefault("ns3::WifiMacQueue::MaxDelay", TimeValue(ns3::Days(2)));

        CallbackPhyHelper phy;
        phy.Set("ChannelSettings", StringValue("{172, 10, BAND_5GHZ, 0}"));
        phy.Set("RxNoiseFigure", DoubleValue(NOISE_FIGURE_DB));
        phy.Set("CcaSensitivity", DoubleValue(SENSITIVITY_DBM));
        phy.Set("CcaEdThreshold", DoubleValue(-65.0));
        phy.SetPreambleDetectionModel("ns3::ThresholdPreambleDetectionModel", "MinimumRssi",
                                      DoubleValue(SENSITIVITY_DBM));
        // A receiver switches to a later frame that is stronger by the margin, during the 32 us
        // preamble. With a window that reaches the payload, ns-3 3.37 aborts on the first capture.
        phy.SetFrameCaptureModel("ns3::SimpleFrameCaptureModel", "Margin",
                                 DoubleValue(options_.capture_margin_db), "CaptureWindow",
                                 TimeValue(ns3::MicroSeconds(28)));

        ns3::WifiMacHelper mac;
        mac.SetType("ns3::AdhocWifiMac", "QosSupported", ns3::BooleanValue(false));
        ns3::WifiHelper wifi;
        wifi.SetStandard(ns3::WIFI_STANDARD_80211p);
        const StringValue mode(options_.wifi_mode);
        wifi.SetRemoteStationManager("ns3::ConstantRateWifiManager", "DataMode", mode,
                                     "ControlMode", mode, "NonUnicastMode", mode);
        ns3::NodeContainer nodes;
        nodes.Create(radios_.size());
        ns3::NetDeviceContainer devices = wifi.Install(phy, mac, nodes);
        wifi.AssignStreams(devices, 0);
        return devices;
    }

    void configure_radio(size_t index) {
        Radio& radio = radios_[index];
        radio.phy = ns3::DynamicCast<CallbackPhy>(radio.device->GetPhy());
        const ns3::Time slot =
            ns3::MicroSeconds(BASE_SLOT_US + SLOT_US_PER_COVERAGE_CLASS * options_.coverage_class);
        radio.phy->SetSlot(slot);
        radio.phy->SetPifs(radio.phy->GetSifs() + slot);
        radio.device->GetMac()->GetTxop()->SetMinCw(options_.min_contention_window);
        radio.phy->on_transmission = [this, index](const auto& ppdu) { propagate(index, ppdu); };
        // A broadcast sets no NAV and gets no acknowledgement, so the MAC need not see it.
        radio.phy->SetReceiveOkCallback(ns3::RxOkCallback(
            [this, index](const ns3::Ptr<const ns3::WifiPsdu>& psdu, const auto&, const auto&,
                          const auto&) { record_reception(index, psdu); }));
    }

    void enqueue_frame(size_t index, uint32_t flush_count, uint64_t frame_id, uint16_t length) {
        if (flush_count == radios_[index].flush_count) {
            const auto packet = ns3::Create<ns3::Packet>(length);
            frames_by_uid_[packet->GetUid()].id = frame_id;
            radios_[index].device->Send(packet, ns3::Mac48Address::GetBroadcast(), IPV4_ETHER_TYPE);
        }
    }

    void propagate(size_t transmitter, const ns3::Ptr<const ns3::WifiPpdu>& ppdu) {
        const uint64_t uid = ppdu->GetPsdu()->GetPayload(0)->GetUid();
        const ns3::Time airtime = ppdu->GetTxDuration();
        Frame& frame = frames_by_uid_.at(uid);
        frame.start = ns3::Simulator::Now();
        frame.end = frame.start + airtime;
        const ns3::Time max_delay =
            ns3::Seconds(propagation_.get_max_range_m() / SPEED_OF_LIGHT_MPS) +
            ns3::MicroSeconds(1);
        ns3::Simulator::Schedule(airtime + max_delay, &WifiMedium::complete_frame, this, uid);
        for (size_t index = 0; index < radios_.size(); ++index) {
            // The small excess keeps rounding from cutting a link at exactly its range.
            const double power_dbm = SENSITIVITY_DBM + options_.link_margin_db + 1e-6 +
                                     propagation_.compute_gain_db(transmitter, index);
            if (index != transmitter && power_dbm >= INTERFERENCE_CUTOFF_DBM) {
                const double distance_m = propagation_.compute_distance_m(transmitter, index);
                ns3::Simulator::ScheduleWithContext(
                    index, ns3::Seconds(distance_m / SPEED_OF_LIGHT_MPS),
                    &WifiMedium::start_reception, this, index, ppdu, power_dbm, airtime);
            }
        }
    }

    void start_reception(size_t index, const ns3::Ptr<const ns3::WifiPpdu>& ppdu, double power_dbm,
                         const ns3::Time& airtime) {
        // A YansWifiPhy has one band, with the key {0, 0}.
        ns3::RxPowerWattPerChannelBand powers_w{{{0, 0}, ns3::DbmToW(power_dbm)}};
        radios_[index].phy->StartReceivePreamble(ppdu, powers_w, airtime);
    }

    void record_reception(size_t index, const ns3::Ptr<const ns3::WifiPsdu>& psdu) {
        // With a link margin, a radio beyond the longest range can decode a completed frame.
        const auto entry = frames_by_uid_.find(psdu->GetPayload(0)->GetUid());
        if (entry != frames_by_uid_.end()) {
            entry->second.receivers.push_back(index);
        }
    }

    void complete_frame(uint64_t uid) {
        completed_frames_.push_back(std::move(frames_by_uid_.extract(uid).mapped()));
    }

    Options options_;
    Propagation propagation_;
    std::mt19937_64 jitter_rng_;
    std::vector<Radio> radios_;
    std::unordered_map<uint64_t, Frame> frames_by_uid_;
    std::vector<Frame> completed_frames_;
};
