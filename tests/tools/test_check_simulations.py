"""An expected failure accepts its own violations, and nothing else."""

import json
import tempfile
import unittest
from pathlib import Path

from tools.check_simulations import list_errors

EXPECTED = {
    "run": {
        "known_issue": "Late",
        "seeds": [1, 2],
        "max_violations": {"late_update": 10, "silent_unit_not_shown": 2},
        "only_seeds": {"silent_unit_not_shown": [2]},
    }
}
SECOND_RUN = {"late_update": 4, "silent_unit_not_shown": 2}


def check_runs(runs, expected=EXPECTED, exit_status=1, failures=(), checked=1):
    with tempfile.TemporaryDirectory() as name:
        for seed, violations in enumerate(runs, 1):
            run_directory = Path(name) / f"run-rotating-{seed}"
            run_directory.mkdir()
            if violations is not None:
                delivery = {"checked": checked, "violations_by_clause": violations}
                report = {
                    "promises": {"delivery": delivery},
                    "harness": {"failures": list(failures)},
                }
                (run_directory / "report.json").write_text(json.dumps(report))
        return "; ".join(list_errors(Path(name), expected, exit_status))


class ExpectedFailureTest(unittest.TestCase):
    def test_expected_result_is_accepted(self):
        self.assertEqual(check_runs([{"late_update": 6}, SECOND_RUN]), "")
        self.assertEqual(check_runs([{}, SECOND_RUN]), "")
        self.assertEqual(check_runs([{}], expected={}, exit_status=0), "")

    def test_any_other_result_is_refused(self):
        for errors, expected_error in [
            (check_runs([{"late_update": 7}, SECOND_RUN]), "at most 10"),
            (check_runs([{"wrong_age": 1}, SECOND_RUN]), "wrong_age"),
            (check_runs([SECOND_RUN, {}]), "expected none"),
            (check_runs([{}, SECOND_RUN, {"late_update": 1}]), "at most 0"),
            (check_runs([{"late_update": 1}]), "is missing"),
            (check_runs([{}, {}], exit_status=0), "now holds"),
            (check_runs([{"late_update": 1}], expected={}, exit_status=0), "at most 0"),
            (check_runs([{}, SECOND_RUN], exit_status=2), "exit status 2"),
            (check_runs([{}, SECOND_RUN], failures=["no effect"]), "no effect"),
            (check_runs([{}, SECOND_RUN], checked=0), "no checks"),
            (check_runs([None, SECOND_RUN]), "no report"),
        ]:
            self.assertIn(expected_error, errors)
