#!/bin/bash
# Runs incident-600, with its groups scaled to UNIT_COUNT, as real processes. The last line holds
# the figures. BINARY may be built in another checkout, from any commit since the tag `baseline`.
# That tag's figures need `--protocol digest-pull`.
set -euo pipefail

if [[ $# -lt 3 || ! $2 =~ ^[1-9][0-9]*$ ]]; then
    echo "usage: $0 BINARY UNIT_COUNT DURATION_S [OPTION OF 'firemesh run']..." >&2
    exit 2
fi
readonly BINARY=$1 UNIT_COUNT=$2 DURATION_S=$3
shift 3
scenario_path=$(dirname "$0")/../scenarios/incident-600.toml
output_directory=$(mktemp --directory)
trap 'rm -rf "$output_directory"' EXIT

# Rounds the cumulative counts, so that the groups add up to exactly UNIT_COUNT.
awk -v unit_count="$UNIT_COUNT" '
    $1 == "name" && !is_named++ { $3 = "\"incident-" unit_count "\"" }
    $1 == "count" {
        original_sum += $3
        $3 = int(original_sum * unit_count / 600 + 0.5) - scaled_sum
        scaled_sum += $3
    }
    { print }' "$scenario_path" >"$output_directory/scenario.toml"

# Exit status 1 is a broken promise, which is a result. Any other is a failed measurement.
"$BINARY" run "$output_directory/scenario.toml" --duration-s "$DURATION_S" \
    --output "$output_directory/run" "$@" || [[ $? -eq 1 ]] || exit 2

python3 - "$output_directory/run/report.json" <<'PYTHON'
import json, sys
report = json.load(open(sys.argv[1]))
if report["latency_ms"] is None:
    sys.exit("error: the run has no connected pair after the warm-up; raise DURATION_S")
print(
    f"protocol={report['protocol']} unit_count={report['node_count']}",
    f"p99_ms={report['latency_ms']['p99']} max_ms={report['latency_ms']['max']}",
    f"late_pair_count={report['late_pairs']['count']}",
    f"late_percent={100 * report['late_pairs']['fraction']:.6f}",
    f"cpu_cores_per_node={report['node']['cpu_cores_mean']:.4f}",
)
PYTHON
