"""An expected failure accepts its own violations, and nothing else."""

import json
import tempfile
import unittest
from pathlib import Path

from tools.check_simulations import list_errors

EXPECTED = {"run": {"known_issue": "Late", "max_violations": {"late_update": 10}}}


def check_run(violations, expected=EXPECTED, exit_status=1, failures=(), checked=1):
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "run").mkdir()
        if violations is not None:
            report = {
                "promises": {"delivery": {"checked": checked, "violations_by_clause": violations}},
                "harness": {"failures": list(failures)},
            }
            (Path(name) / "run/report.json").write_text(json.dumps(report))
        return "; ".join(list_errors(Path(name), expected, exit_status))


class ExpectedFailureTest(unittest.TestCase):
    def test_expected_result_is_accepted(self):
        self.assertEqual(check_run({"late_update": 10}), "")
        self.assertEqual(check_run({}, expected={}, exit_status=0), "")

    def test_any_other_result_is_refused(self):
        for errors, expected_error in [
            (check_run({"late_update": 11}), "at most 10"),
            (check_run({"late_update": 1, "wrong_age": 1}), "wrong_age"),
            (check_run({}, exit_status=0), "now holds"),
            (check_run({"late_update": 1}, expected={}, exit_status=0), "at most 0"),
            (check_run({"late_update": 1}, exit_status=2), "exit status 2"),
            (check_run({"late_update": 1}, failures=["no effect"]), "no effect"),
            (check_run({"late_update": 1}, checked=0), "no checks"),
            (check_run(None), "no report"),
        ]:
            self.assertIn(expected_error, errors)
