#!/bin/sh
# Prints one line of JSON for each run in the results table of journal/chitchat-comparison.md.
set -eu
cd "$(dirname "$0")"
cargo build --release
list_runs() {
    for seed in 1 2 3; do
        for options in \
            "30 --interval-ms 100 --coded-percent 175" \
            "35 --interval-ms 100 --coded-percent 175" \
            "40 --interval-ms 125 --coded-percent 175" \
            "60 --interval-ms 350 --coded-percent 150" \
            "20 --interval-ms 50 --coded-percent 150 --no-overhearing" \
            "25 --interval-ms 100 --coded-percent 150 --no-overhearing" \
            "35 --interval-ms 75 --coded-percent 150 --unsigned" \
            "50 --interval-ms 125 --coded-percent 150 --unsigned"; do
            echo "--seed $seed --node-count $options"
        done
    done
    echo "--seed 1 --node-count 600 --interval-ms 8000 --coded-percent 150 --duration-s 40"
}
list_runs | xargs -P 8 -L 1 target/release/chitchat-benchmark ../../scenarios/incident-600.toml --drone-weight 2
