"""An expected failure accepts its own violations, and nothing else."""

import json
import tempfile
import unittest
from pathlib import Path

from tools.check_simulations import list_errors

EXPECTED = {"run": {"known_issue": "Late", "max_violations": {"late_update": 10}}}


def check_run(violations, expected=EXPECTED, exit_status=1, failures=(), checked=1, names=("run",)):
    with tempfile.TemporaryDirectory() as directory:
        for name in names:
            (Path(directory) / name).mkdir()
            if violations is not None:
                delivery = {"checked": checked, "violations_by_clause": violations}
                report = {"promises": {"delivery": delivery}, "harness": {"failures": failures}}
                (Path(directory) / name / "report.json").write_text(json.dumps(report))
        return "; ".join(list_errors(Path(directory), expected, exit_status))


class ExpectedFailureTest(unittest.TestCase):
    def test_expected_result_is_accepted(self):
        self.assertEqual(check_run({"late_update": 10}), "")
        self.assertEqual(check_run({}, expected={}, exit_status=0), "")

    def test_entry_without_a_seed_limits_the_total(self):
        names = ("run-1", "run-2")
        self.assertEqual(check_run({"late_update": 5}, names=names), "")
        self.assertIn("12 violations", check_run({"late_update": 6}, names=names))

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
