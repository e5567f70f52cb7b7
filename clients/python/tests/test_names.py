"""What a name or a handle leads to, once another client has changed that."""

from typing import Any

import pytest
from cluster import Cluster
from reading import props

from branchgraph import Branch, Database, InvalidArgument, NotFound
from branchgraph._nodes import Attempts


def test_a_handle_works_again_when_another_client_undeletes(
    cluster: Cluster, db: Database, branch: Branch
) -> None:
    db.delete_branch(branch.name)
    with pytest.raises(NotFound):
        props(branch)
    with cluster.connect() as other:
        other.undelete_branch(branch.name)
    assert props(branch) == {"flow": 1}


def test_a_name_in_doubt_is_looked_up_on_another_node(
    db: Database, branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    ask = Attempts.ask
    asked = []

    def first_is_cut_off(*arguments: Any) -> Any:
        node, info = ask(*arguments)
        asked.append(node)
        if node is asked[0]:
            info.unconfirmed, info.parent = True, "a former parent"
        return node, info

    monkeypatch.setattr(Attempts, "ask", first_is_cut_off)
    assert db.branch(branch.name).parent == "main"


def test_a_branch_of_another_cluster_is_refused(
    cluster: Cluster, db: Database, branch: Branch, monkeypatch: pytest.MonkeyPatch
) -> None:
    with cluster.connect() as other:
        same = other.branch(branch.name)
        assert not list(branch.diff(same))

        monkeypatch.setattr(other._nodes, "cluster_id", "another")
        for use in (branch.diff, branch.merge_into, lambda it: db.rows([it], ["root"])):
            with pytest.raises(InvalidArgument, match="another cluster"):
                use(same)
