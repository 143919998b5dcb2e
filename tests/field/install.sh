#!/bin/bash
# Installs the given Debian packages, and the Python clients into target/field-venv.
set -euo pipefail
cd "$(dirname "$0")/../.."

if ! dpkg --status "$@" >/dev/null 2>&1; then
    as_root=()
    [ "$(id -u)" = 0 ] || as_root=(sudo)
    "${as_root[@]}" apt-get update -qq
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
        apt-get install -qq --yes --no-install-recommends "$@"
fi
python3 -m venv target/field-venv
target/field-venv/bin/pip install --quiet --disable-pip-version-check -r tests/field/requirements.txt
