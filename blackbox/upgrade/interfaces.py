"""Compares the commands, metrics and API fields of two releases."""

import json
import re
from collections.abc import Iterator
from typing import Any

from ..authority import Authority
from ..client import fetch_body
from .stored_state import Facts

JSON_TYPES: dict[str, tuple[type, ...]] = {
    "array": (list,),
    "boolean": (bool,),
    "integer": (int,),
    "null": (type(None),),
    "number": (int, float),
    "object": (dict,),
    "string": (str,),
}


def list_command_options(authority: Authority, *command: str) -> set[str]:
    """Returns `command`, its subcommands and the long options of each, from `--help`."""
    text = authority.run_command(*command, "--help").stdout
    options = re.findall(r"^ +(?:-\w, )?(--[\w-]+)", text, re.MULTILINE)
    names = {" ".join([*command, option]) for option in options}
    section = text.partition("Commands:\n")[2].partition("\n\n")[0]
    for subcommand in set(re.findall(r"^  (\w[\w-]*)", section, re.MULTILINE)) - {"help"}:
        names |= list_command_options(authority, *command, subcommand)
    return names


def is_option_accepted(authority: Authority, option: str) -> bool:
    """`--help` may hide an option that still works. With it appended, no command runs."""
    error = authority.run_command(*option.split(), "--help").stderr
    return not re.search("unexpected argument|unrecognized subcommand", error)


def fetch_metrics(api_port: int) -> Facts:
    text = fetch_body(api_port, "/metrics").decode()
    return {"metrics": set(re.findall(r"^# TYPE (.*)", text, re.MULTILINE))}


def list_api_violations(description: Any, api_port: int, marked_unit_id: int) -> list[str]:
    """Checks a node's JSON responses against the OpenAPI `description` of another release."""
    violations: list[str] = []
    for template, operations in description["paths"].items():
        content = operations.get("get", {}).get("responses", {}).get("200", {}).get("content", {})
        for media_type, body in content.items():
            if media_type.endswith("json") and template != "/v1/basemap":
                path = template.replace("{id}", str(marked_unit_id))
                path += "?latitude_deg=40&longitude_deg=-121" if path == "/v1/usng" else ""
                response = json.loads(fetch_body(api_port, path))
                violations += find_violations(description, body["schema"], response, path)
    return violations


def find_violations(description: Any, schema: Any, value: Any, path: str) -> Iterator[str]:
    """Yields each missing field, other type and unknown constant. Added fields are allowed."""
    if "$ref" in schema:
        target = description["components"]["schemas"][schema["$ref"].rpartition("/")[2]]
        yield from find_violations(description, target, value, path)
    if alternatives := schema.get("oneOf", []) + schema.get("anyOf", []):
        results = [list(find_violations(description, each, value, path)) for each in alternatives]
        yield from min(results, key=len)
    type_names = schema.get("type", list(JSON_TYPES))
    type_names = [type_names] if isinstance(type_names, str) else type_names
    if not any(type(value) in JSON_TYPES[name] for name in type_names):
        yield f"{path} is {value!r}; expected {type_names}"
    elif value != schema.get("const", value) or value not in schema.get("enum", [value]):
        yield f"{path} has the unknown value {value!r}"
    elif isinstance(value, list):
        for item in value:
            yield from find_violations(description, schema.get("items", {}), item, f"{path}[]")
    elif isinstance(value, dict):
        yield from (f"{path} lacks {key}" for key in schema.get("required", []) if key not in value)
        for key, field in schema.get("properties", {}).items():
            if key in value:
                yield from find_violations(description, field, value[key], f"{path}.{key}")
