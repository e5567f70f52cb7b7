"""What merges and picks into a branch must not break."""

from dataclasses import dataclass

from branchgraph._errors import InvalidArgument
from branchgraph._values import refusal, text, texts
from branchgraph.v1 import rules_pb2 as pb


@dataclass(frozen=True)
class Rule:
    """It has one of the last three."""

    name: str
    acyclic: str | None = None
    unique: tuple[str, str] | None = None
    query: str | None = None


@dataclass(frozen=True)
class Violation:
    rule: str
    id: str | None
    """An entity that is part of it."""
    example: str
    """The cycle, the row, or why the rule could not be evaluated."""


def encode(rule: Rule) -> pb.Rule:
    if [rule.acyclic, rule.unique, rule.query].count(None) != 2:
        raise InvalidArgument("give a rule one of acyclic=, unique= and query=")
    encoded = pb.Rule(name=text("a rule's name", rule.name))
    if rule.acyclic is not None:
        encoded.acyclic = text("acyclic", rule.acyclic)
    elif rule.query is not None:
        encoded.query = text("the query", rule.query)
    elif len(names := texts("unique", rule.unique)) == 2:
        encoded.unique.type, encoded.unique.prop = names
    else:
        raise refusal("unique", rule.unique, "a type and a prop")
    return encoded


def decode(rule: pb.Rule) -> Rule:
    unique = (rule.unique.type, rule.unique.prop) if rule.HasField("unique") else None
    return Rule(rule.name, rule.acyclic or None, unique, rule.query or None)
