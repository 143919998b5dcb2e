#!/bin/bash
# Installs the given Debian packages, and the Python clients into target/field-venv.
set -euo pipefail
cd "$(dirname "$0")/../.."

# Checks run concurrently, and share the environment.
exec 9<tests/field/install.sh
flock 9
.ci/install-packages "$@" 9<&-
[ -x target/field-venv/bin/pip ] || python3 -m venv target/field-venv
target/field-venv/bin/pip install --quiet --disable-pip-version-check -r tests/field/requirements.txt
