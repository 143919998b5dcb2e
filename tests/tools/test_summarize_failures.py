"""The end of CI's output names each failure with its message, and is short."""

import unittest

from tools.summarize_failures import MAX_TOTAL_LENGTH, list_failures, summarize_logs

CARGO_OUTPUT = """failures:

---- links::chain stdout ----
printed earlier

thread 'links::chain' (9878) panicked at tests/links.rs:104:9:
an update is late: 6100 ms
stack backtrace:
   0: __rustc::rust_begin_unwind

---- links::lossy_chain stdout ----
note: test did not panic as expected at tests/links.rs:170:4

failures:
    links::chain
"""
NODE_OUTPUT = """✖ a report is shown (1987.77ms)
✖ failing tests:

test at tests/alerts.test.js:192:1
✖ a report is shown (1987.77ms)
  AssertionError [ERR_ASSERTION]: the report is not on the map
      at async Test.run (node:internal/test_runner/test:797:9)
"""
UNITTEST_OUTPUT = """FAIL: test_limit (tests.Limits.test_limit)
----------
Traceback (most recent call last):
  File "tests.py", line 3, in test_limit
AssertionError: 1 != 2
"""


class SummaryTest(unittest.TestCase):
    def test_each_runner_gives_names_and_messages(self):
        for output, expected in {
            CARGO_OUTPUT: [
                "links::chain: an update is late: 6100 ms",
                "links::lossy_chain: test did not panic as expected at tests/links.rs:170:4",
            ],
            NODE_OUTPUT: [
                (
                    "tests/alerts.test.js:192:1: a report is shown: "
                    "AssertionError [ERR_ASSERTION]: the report is not on the map"
                )
            ],
            UNITTEST_OUTPUT: ["test_limit: AssertionError: 1 != 2"],
            "...\nFAILED tests/test_a.py::test_b - assert 1 == 2\n1 failed\n": [
                "tests/test_a.py::test_b - assert 1 == 2"
            ],
            "age 9 checked 0 violations\ndelivery 9 checked 2 violations\n  unit 3\n": [
                "delivery 9 checked 2 violations unit 3"
            ],
        }.items():
            self.assertEqual(list_failures(output), expected)

    def test_unknown_output_gives_its_last_lines(self):
        output = "\n".join(map(str, range(100)))
        self.assertEqual(list_failures(output), [str(index) for index in range(92, 100)])

    def test_many_long_failures_fit_and_all_are_named(self):
        output = "".join(f"UNEXPECTED: run-{index} {'x' * 900}\n" for index in range(40))
        summary = summarize_logs([f"matrix\n{output}", f"map\n{NODE_OUTPUT}"])
        self.assertLessEqual(len(summary), MAX_TOTAL_LENGTH)
        for name in ["FAILED: matrix", "run-0 ", "run-39 ", "FAILED: map", "a report is shown"]:
            self.assertIn(name, summary)
