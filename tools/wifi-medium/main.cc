// SPDX-License-Identifier: MIT OR GPL-2.0-only
// Serves the requests of `firemesh sim --medium`, which docs/collisions.md specifies.

#include <ns3/command-line.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <memory>
#include <sstream>

#include "medium.h"

namespace {

// ns-3's picosecond clock overflows after 106 days.
constexpr uint64_t MAX_TIME_NS = 1'000'000'000'000'000;
// An 802.11 MSDU has at most 2,304 bytes, 8 of them LLC.
constexpr uint16_t MAX_LENGTH = 2296;

template <typename Value> Value read_field(std::istream& fields, const std::string& name) {
    Value value;
    if (!(fields >> value)) {
        throw std::invalid_argument("missing or malformed " + name);
    }
    return value;
}

uint64_t read_bounded_field(std::istream& fields, const std::string& name, uint64_t max_value) {
    const auto value = read_field<uint64_t>(fields, name);
    if (value > max_value) {
        throw std::invalid_argument(name + " is " + std::to_string(value) + ", expected at most " +
                                    std::to_string(max_value));
    }
    return value;
}

std::unique_ptr<WifiMedium> create_medium(std::istream& fields, const Options& options) {
    const auto seed = read_field<uint64_t>(fields, "SEED");
    PerLinkClass ranges_m;
    for (double& range_m : ranges_m) {
        range_m = read_field<double>(fields, "RANGE");
    }
    std::vector<bool> is_airborne;
    for (const char elevation : read_field<std::string>(fields, "ELEVATIONS")) {
        if (elevation != 'g' && elevation != 'a') {
            throw std::invalid_argument("ELEVATIONS has a letter other than g and a");
        }
        is_airborne.push_back(elevation == 'a');
    }
    return std::make_unique<WifiMedium>(options, seed, ranges_m, is_airborne);
}

void print_frames(const std::vector<Frame>& frames) {
    for (const Frame& frame : frames) {
        std::cout << "frame " << frame.id << ' ' << frame.start.GetNanoSeconds() << ' '
                  << frame.end.GetNanoSeconds();
        for (const size_t receiver : frame.receivers) {
            std::cout << ' ' << receiver;
        }
        std::cout << '\n';
    }
    std::cout << "done" << std::endl;
}

void handle_request(const std::string& verb, std::istream& fields, WifiMedium& medium) {
    const auto read_radio = [&] {
        return read_bounded_field(fields, "RADIO", medium.get_radio_count() - 1);
    };
    const auto read_time = [&] {
        return ns3::NanoSeconds(read_bounded_field(fields, "TIME", MAX_TIME_NS));
    };
    if (verb == "positions") {
        for (size_t radio = 0; radio < medium.get_radio_count(); ++radio) {
            const auto east_m = read_field<double>(fields, "EAST");
            const auto north_m = read_field<double>(fields, "NORTH");
            medium.get_propagation().set_position(radio, east_m, north_m);
        }
    } else if (verb == "block") {
        const size_t radio = read_radio();
        medium.get_propagation().block_link(radio, read_radio());
    } else if (verb == "send") {
        const ns3::Time time = read_time();
        const size_t radio = read_radio();
        const auto frame_id = read_field<uint64_t>(fields, "FRAME_ID");
        const uint16_t length = read_bounded_field(fields, "LENGTH", MAX_LENGTH);
        medium.schedule_frame(time, radio, frame_id, length);
    } else if (verb == "flush") {
        medium.flush_queue(read_radio());
    } else if (verb == "advance") {
        print_frames(medium.advance_to(read_time()));
    } else {
        throw std::invalid_argument("unknown verb");
    }
}

Options parse_options(int argument_count, char** arguments) {
    Options options;
    ns3::CommandLine parser;
    parser.AddValue("wifi-mode", "An ns-3 OFDM mode for 10 MHz", options.wifi_mode);
    parser.AddValue("coverage-class", "The slot is 13 us plus 3 us for each class",
                    options.coverage_class);
    parser.AddValue("min-contention-window", "CWmin, in slots", options.min_contention_window);
    parser.AddValue("host-jitter-ms", "Upper bound of the uniform host latency",
                    options.host_jitter_ms);
    parser.AddValue("link-margin-db", "Power above the sensitivity at a link's range",
                    options.link_margin_db);
    parser.AddValue("capture-margin-db", "Power ratio at which a later frame captures the receiver",
                    options.capture_margin_db);
    PerLinkClass& exponents = options.path_loss_exponents;
    parser.AddValue("ground-ground-exponent", "Path loss exponent", exponents[0]);
    parser.AddValue("air-ground-exponent", "Path loss exponent", exponents[1]);
    parser.AddValue("air-air-exponent", "Path loss exponent", exponents[2]);
    parser.Parse(argument_count, arguments);
    return options;
}

// Each frame visits the scattered state of hundreds of radios, which misses the TLB with small
// pages. mimalloc maps its heap before main, so only the environment can select the page size.
void restart_with_huge_pages(char** arguments) {
    constexpr const char* VARIABLE = "MIMALLOC_LARGE_OS_PAGES";
    if (std::getenv(VARIABLE) == nullptr && setenv(VARIABLE, "1", 0) == 0) {
        execv("/proc/self/exe", arguments);
    }
}

} // namespace

int main(int argument_count, char** arguments) {
    restart_with_huge_pages(arguments);
    const Options options = parse_options(argument_count, arguments);
    // ns-3 3.37 can abort if a frame arrives in the very time step in which the PHY header of
    // the current frame ends. A finer step makes that 1,000 times less likely.
    ns3::Time::SetResolution(ns3::Time::PS);
    ns3::Simulator::SetScheduler(ns3::ObjectFactory("ns3::PriorityQueueScheduler"));
    std::ios::sync_with_stdio(false);
    std::cin.tie(nullptr);

    std::unique_ptr<WifiMedium> medium;
    int exit_status = 0;
    for (std::string line; exit_status == 0 && std::getline(std::cin, line);) {
        try {
            std::istringstream fields(line);
            const auto verb = read_field<std::string>(fields, "verb");
            if ((verb == "init") == (medium != nullptr)) {
                throw std::invalid_argument("init must be the first request, and occur once");
            }
            if (medium) {
                handle_request(verb, fields, *medium);
            } else {
                medium = create_medium(fields, options);
            }
        } catch (const std::exception& error) {
            std::cerr << "wifi-medium: request \"" << line.substr(0, 80) << "\": " << error.what()
                      << '\n';
            exit_status = 2;
        }
    }
    ns3::Simulator::Destroy();
    return exit_status;
}
