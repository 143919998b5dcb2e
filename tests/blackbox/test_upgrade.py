"""The comparison of a response with an earlier release's API description."""

import unittest

from blackbox.upgrade.interfaces import find_violations

UNIT = {
    "type": "object",
    "required": ["id", "kind"],
    "properties": {
        "id": {"type": "integer"},
        "kind": {"enum": ["crew", "drone"]},
        "age_ms": {"oneOf": [{"type": "number"}, {"type": "null"}]},
    },
}
DESCRIPTION = {"components": {"schemas": {"Unit": UNIT}}}
SCHEMA = {"type": "array", "items": {"$ref": "#/components/schemas/Unit"}}


def list_violations(unit):
    return list(find_violations(DESCRIPTION, SCHEMA, [unit], "units"))


class ApiDescriptionTest(unittest.TestCase):
    def test_added_field_is_allowed(self):
        self.assertEqual(list_violations({"id": 1, "kind": "crew", "age_ms": None, "new": 1}), [])

    def test_missing_field_other_type_and_unknown_value_are_reported(self):
        expected = [
            "units[] lacks id",
            "units[].kind has the unknown value 'viewer'",
            "units[].age_ms is '1'; expected ['number']",
        ]
        self.assertEqual(list_violations({"kind": "viewer", "age_ms": "1"}), expected)
