"""Each field, type and constant of the released API's responses is still in its description.

The tests of firemesh-node check the responses against that description.
After a release, `python3 tests/tools/test_api_compatibility.py` writes the list again.
"""

import json
import unittest
from collections import defaultdict
from pathlib import Path

DESCRIPTION_PATH = Path(__file__).parents[2] / "crates/firemesh-node/src/api/openapi.json"
RELEASED_FIELDS_PATH = Path(__file__).with_name("released-api-fields.tsv")


def list_fields(description):
    """Returns the types, the constants and "required" of each field, by its path."""
    fields = defaultdict(set)

    def visit_schema(schema, path):
        if "$ref" in schema:
            visit_schema(description["components"]["schemas"][schema["$ref"].split("/")[-1]], path)
        for part in schema.get("oneOf", []) + schema.get("anyOf", []) + schema.get("allOf", []):
            visit_schema(part, path)
        type_names = schema.get("type", [])
        fields[path].update([type_names] if isinstance(type_names, str) else type_names)
        constants = [schema["const"]] if "const" in schema else schema.get("enum", [])
        fields[path].update(map(json.dumps, constants))
        if isinstance(schema.get("items"), dict):
            visit_schema(schema["items"], f"{path}[]")
        for name in schema.get("required", []):
            fields[f"{path}.{name}"].add("required")
        for name, field in schema.get("properties", {}).items():
            visit_schema(field, f"{path}.{name}")

    for path, operations in description["paths"].items():
        for method in operations.keys() & {"get", "post"}:
            content = operations[method]["responses"].get("200", {}).get("content", {})
            for media_type, body in content.items():
                fields[f"{method} {path} "].add(media_type)
                visit_schema(body.get("schema", {}), f"{method} {path} ")
    return fields


def list_losses(description):
    fields = list_fields(description)
    rows = [line.split("\t") for line in RELEASED_FIELDS_PATH.read_text().splitlines()]
    return [(path, fact) for path, *facts in rows for fact in facts if fact not in fields[path]]


class ApiCompatibilityTest(unittest.TestCase):
    def setUp(self):
        self.description = json.loads(DESCRIPTION_PATH.read_text())

    def test_every_released_field_and_alert_kind_remains(self):
        self.assertEqual(list_losses(self.description), [])

    def test_renamed_field_and_alert_kind_are_reported(self):
        text = json.dumps(self.description)
        for name in ['"age_ms"', '"drone_conflict"']:
            text = text.replace(name, '"renamed"')
        losses = list_losses(json.loads(text))
        self.assertIn(("get /v1/picture .units[].age_ms", "required"), losses)
        self.assertIn(("get /v1/alerts .alerts[].kind", '"drone_conflict"'), losses)


if __name__ == "__main__":
    current_fields = sorted(list_fields(json.loads(DESCRIPTION_PATH.read_text())).items())
    lines = ["\t".join([path, *sorted(facts)]) + "\n" for path, facts in current_fields if facts]
    RELEASED_FIELDS_PATH.write_text("".join(lines))
