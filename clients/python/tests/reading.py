"""Shorthands for the tests."""

from typing import Any

from branchgraph import Branch, Transaction


def props(source: Branch | Transaction, id: str = "a") -> dict[str, Any]:
    entity = source.run(lambda tx: tx.get(id)) if isinstance(source, Branch) else source.get(id)
    assert entity is not None
    return entity.props


def set_flow(branch: Branch, flow: int, id: str = "a") -> int:
    tx = branch.transaction("weak")
    tx.set(id, {"flow": flow})
    return tx.commit()
