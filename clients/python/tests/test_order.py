"""What a transaction has been told, or has given, stays true."""

from branchgraph import Branch


def test_a_put_of_empty_content_replaces_the_old(branch: Branch) -> None:
    branch.run(lambda tx: tx.set_content("a", b"old"))
    branch.run(lambda tx: tx.put("a", props={"flow": 1}))
    entity = branch.run(lambda tx: tx.get("a", content=True))
    assert entity is not None
    assert entity.content == b"old"

    branch.run(lambda tx: tx.put("a", content=b""))
    entity = branch.run(lambda tx: tx.get("a", content=True))
    assert entity is not None
    assert entity.content == b""


def test_the_time_of_a_revision_reads_back_its_state(branch: Branch) -> None:
    for level in range(10):
        with branch.transaction("weak") as tx:
            tx.set("a", {"level": level})
    for revision in list(branch.history("a"))[:10]:
        at_time = branch.transaction(at=revision.time).get("a")
        assert at_time == branch.transaction(at=revision.stamp).get("a")
