#!/bin/bash
# Installs the given Debian packages, and the Python clients into target/field-venv.
set -euo pipefail
cd "$(dirname "$0")/../.."

.ci/install-packages "$@"
python3 -m venv target/field-venv
target/field-venv/bin/pip install --quiet --disable-pip-version-check -r tests/field/requirements.txt
