// SPDX-License-Identifier: MIT OR GPL-2.0-only
// The power and delay with which each radio's signal reaches the others.

#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

constexpr double SPEED_OF_LIGHT_MPS = 299792458.0;
constexpr double AIR_ALTITUDE_M = 100.0;

// Indexed by the number of airborne radios at the ends of a link.
using PerLinkClass = std::array<double, 3>;

// Log-distance path loss, with the same received power at the range of each link class.
class Propagation {
  public:
    Propagation(const std::vector<bool>& is_airborne, PerLinkClass ranges_m, PerLinkClass exponents)
        : ranges_m_(ranges_m), exponents_(exponents) {
        // The scenario's ranges are horizontal.
        ranges_m_[1] = std::hypot(ranges_m_[1], AIR_ALTITUDE_M);
        for (const bool value : is_airborne) {
            sites_.push_back({0.0, 0.0, value, std::vector<bool>(is_airborne.size())});
        }
    }

    void set_position(size_t radio, double east_m, double north_m) {
        sites_.at(radio).east_m = east_m;
        sites_.at(radio).north_m = north_m;
    }

    // A blocked pair neither decodes, senses nor interferes with each other.
    void block_link(size_t first, size_t second) {
        sites_.at(first).is_blocked.at(second) = true;
        sites_.at(second).is_blocked.at(first) = true;
    }

    double get_max_range_m() const { return *std::max_element(ranges_m_.begin(), ranges_m_.end()); }

    double compute_distance_m(size_t first, size_t second) const {
        const Site &from = sites_[first], &to = sites_[second];
        const double east_m = to.east_m - from.east_m, north_m = to.north_m - from.north_m;
        const double up_m = from.is_airborne == to.is_airborne ? 0.0 : AIR_ALTITUDE_M;
        return std::sqrt(east_m * east_m + north_m * north_m + up_m * up_m);
    }

    // Returns the received power relative to that at the link's range. Within that range, no link
    // is stronger than an air-to-air link of the same length.
    double compute_gain_db(size_t first, size_t second) const {
        if (sites_[first].is_blocked[second]) {
            return -HUGE_VAL;
        }
        const double distance_m = std::max(compute_distance_m(first, second), 1.0);
        const auto compute_for_class = [&](size_t index) {
            return 10.0 * exponents_[index] * std::log10(ranges_m_[index] / distance_m);
        };
        const double gain_db =
            compute_for_class(sites_[first].is_airborne + sites_[second].is_airborne);
        return gain_db <= 0.0 ? gain_db : std::clamp(compute_for_class(2), 0.0, gain_db);
    }

  private:
    struct Site {
        double east_m, north_m;
        bool is_airborne;
        std::vector<bool> is_blocked;
    };

    PerLinkClass ranges_m_, exponents_;
    std::vector<Site> sites_;
};
