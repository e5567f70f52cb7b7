"""Compiled code that holds the interpreter's lock does not cost a transaction its lease."""

import ctypes

from branchgraph import Branch


def test_a_transaction_outlasts_its_lease_while_no_python_can_run(branch: Branch) -> None:
    with branch.transaction("strong") as tx:
        assert tx.get("a") is not None
        ctypes.PyDLL(None).sleep(70)
        tx.set("a", {"flow": 2})
    with branch.transaction("strong") as tx:
        entity = tx.get("a")
        assert entity is not None
        assert entity.props["flow"] == 2
