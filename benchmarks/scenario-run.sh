#!/bin/bash
# Runs a scenario as real processes, and prints the nodes' CPU use and the report's figures.
set -euo pipefail

if [[ $# -lt 3 || ! $3 =~ ^[1-9][0-9]*$ ]]; then
    echo "usage: $0 BINARY SCENARIO DURATION_S [OPTION OF 'firemesh run']..." >&2
    exit 2
fi
readonly BINARY=$1 SCENARIO=$2 DURATION_S=$3
shift 3
script_directory=$(dirname "$0")
output_directory=$(mktemp --directory)
python3 "$script_directory/thread_usage.py" "$output_directory/run" "$DURATION_S" \
    >"$output_directory/usage.txt" &
sampler_pid=$!
trap 'kill "$sampler_pid" 2>/dev/null || true; rm -rf "$output_directory"' EXIT

exit_status=0
"$BINARY" run "$SCENARIO" --duration-s "$DURATION_S" --output "$output_directory/run" "$@" ||
    exit_status=$?
[[ -f $output_directory/run/report.json ]] || exit 2
wait "$sampler_pid"
cat "$output_directory/usage.txt"
python3 "$script_directory/figures.py" "$output_directory/run/report.json"
# Exit status 1 is a broken promise, which is a result. Any other is a failed measurement.
[[ $exit_status -le 1 ]] || exit 2
