"""Frames of forks, put together from kept rows, and searches for rare types."""

import random
from collections import Counter
from types import SimpleNamespace
from typing import Any

import pandas as pd
import pytest

from branchgraph import Branch, Conflict, Transaction
from branchgraph._conversation import Conversation
from branchgraph._inherited import InheritedFrames
from branchgraph.v1.frames_pb2 import Inheritance, ReadFrame
from branchgraph.v1.transactions_pb2 import Reply, Request

TYPES = ["Reach"] * 60 + ["Gauge"] * 10 + ["Dam", ""]
VALUES = [None, 1, 2, 2.5, -1.0, True, "text", b"\0", [1, "x"]]
PROPS = ["flow", "km", "name"]


class Model:
    """A branch, and what it should hold."""

    def __init__(self, branch: Branch, dice: random.Random) -> None:
        self.branch, self.dice = branch, dice
        self.types = {"root": "Root", "a": "Reach", "b": "Lake"}
        self.props: dict[str, dict[str, Any]] = {"root": {}, "a": {"flow": 1}, "b": {}}
        self.links: dict[tuple[str, str, str, str], dict[str, Any]] = {
            ("root", "contains", "a", "k"): {},
            ("a", "flows_to", "b", "k"): {},
        }

    def fork(self, name: str) -> "Model":
        fork = Model(self.branch.fork(name), self.dice)
        fork.types, fork.props, fork.links = dict(self.types), dict(self.props), dict(self.links)
        return fork

    def edit(self, tx: Transaction, count: int) -> None:
        dice = self.dice
        for _ in range(count):
            id, other = f"e{dice.randrange(1500)}", dice.choice([*self.types])
            props = {name: dice.choice(VALUES) for name in dice.sample(PROPS, dice.randrange(3))}
            kind = dice.randrange(8) if id in self.types else 0
            if kind < 3:
                type = dice.choice(TYPES) if kind == 0 else ""
                tx.put(id, type, props)
                self.types[id] = type or self.types.get(id, "")
                self.props[id] = present({**self.props.get(id, {}), **props})
            elif kind < 6:
                link = id, dice.choice(["flows_to", "feeds"]), other, dice.choice("kl")
                tx.link(*link[:3], props, link[3])
                self.links[link] = present(props)
            elif kind == 6 and self.links:
                link = dice.choice([*self.links])
                tx.unlink(*link)
                del self.links[link]
            else:
                tx.delete(id, detach=True)
                del self.types[id], self.props[id]
                self.links = {name: of for name, of in self.links.items() if id not in name[::2]}

    def commit(self, count: int) -> None:
        with self.branch.transaction("weak") as tx:
            self.edit(tx, count)

    def check(self, tx: Transaction) -> None:
        for type, names in ((None, None), ("Reach", ["km"]), ("Gauge", None), ("Dam", None)):
            frame = tx.entities_frame(type, names, missing_ok=True)
            expected = {
                id: {name: value for name, value in props.items() if not names or name in names}
                for id, props in self.props.items()
                if type in (None, self.types[id])
            }
            assert rows(frame) == expected
        for type in ("Dam", "Lake", ""):
            found = Counter(each.id for each in tx.scan(type))
            assert found == Counter(id for id in self.types if self.types[id] == type)
        for type in (None, "feeds"):
            frame = tx.links_frame(type).set_index(["source", "type", "target", "key"])
            assert rows(frame) == {k: v for k, v in self.links.items() if type in (None, k[1])}


def present(props: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in props.items() if value is not None}


def rows(frame: Any) -> dict[Any, dict[str, Any]]:
    assert frame.index.is_unique
    assert not len(frame) or frame.notna().any().all() or len(frame.columns) == 1
    found: dict[Any, dict[str, Any]] = {name: {} for name in frame.index}
    for column in frame.columns:
        for name, value in frame[column].dropna().items():
            found[name][column] = value
    return found


@pytest.fixture
def traffic(monkeypatch: pytest.MonkeyPatch) -> Counter[str]:
    """Counts the requests, and the rows that arrive for each part of a frame."""
    counts: Counter[str] = Counter()
    exchange = Conversation._exchange

    def counted(self: Conversation, request: Request, *rest: Any) -> Reply:
        reply = exchange(self, request, *rest)
        counts["requests"] += 1
        for frame in reply.frame.frames:
            counts[ReadFrame.Part.Name(request.frame.part)] += len(frame.ids)
        return reply

    monkeypatch.setattr(Conversation, "_exchange", counted)
    return counts


@pytest.mark.parametrize("seed", range(3))
def test_random_families_of_forks_show_what_a_model_does(branch: Branch, seed: int) -> None:
    dice = random.Random(seed)
    family = [Model(branch, dice)]
    family[0].commit(3000)
    for step in range(25):
        parent = dice.choice(family[:3])
        parent.commit(dice.choice([0, 3, 30, 600]))
        family.append(parent.fork(f"{branch.name}-{step}"))
        for model in (family[-1], dice.choice(family)):
            model.commit(dice.choice([0, 5, 200]))
            with model.branch.transaction(dice.choice(["weak", "strong"])) as tx:
                model.edit(tx, dice.choice([0, 0, 0, 20]))
                model.check(tx)


def river(branch: Branch, length: int) -> list[str]:
    ids = [f"reach/{number}" for number in range(length)]
    with branch.transaction("weak") as tx:
        for id in ids:
            tx.create(id, "Reach", {"km": 1.5, "tags": ["wet"]}, kept=True)
            tx.link(id, "flows_to", "b", key="k")
    return ids


def network(branch: Branch) -> tuple[Any, Any]:
    return branch.run(lambda tx: (tx.entities_frame("Reach", ["km"]), tx.links_frame("flows_to")))


def test_a_further_fork_costs_what_differs(branch: Branch, traffic: Counter[str]) -> None:
    ids = river(branch, 9000)
    network(branch.fork(f"{branch.name}-first"))
    assert traffic["INHERITED"] == 2 * 9001
    branch.run(lambda tx: tx.set(ids[0], {"km": 7.0}))
    fork = branch.fork(f"{branch.name}-second")
    for hour in range(3):
        fork.write_frame(pd.DataFrame({f"flow_{hour}": 1.0}, index=ids))
    with fork.transaction() as tx:
        tx.set(ids[1], {"km": 8.0})
        tx.delete(ids[2])
    traffic.clear()

    reaches, links = network(fork)

    assert (traffic["CHANGES"], traffic["INHERITED"], traffic["WHOLE"]) == (1, 0, 0)
    assert (len(reaches), len(links)) == (9000, 9000)
    assert reaches["km"].dropna().sort_values().tolist()[-3:] == [1.5, 7.0, 8.0]
    everything = fork.run(lambda tx: tx.entities_frame("Reach"), "weak")
    assert everything.index.is_unique and everything["flow_2"].sum() == 8999


def test_changing_a_frame_does_not_change_the_next(branch: Branch) -> None:
    river(branch, 3)
    fork = branch.fork(f"{branch.name}-fork")
    for _ in range(2):
        frame = fork.run(lambda tx: tx.entities_frame("Reach"))
        assert rows(frame)["reach/0"] == {"km": 1.5, "tags": ["wet"]}
        frame.loc["reach/0", "tags"].append("changed")
        frame.loc["reach/0", "km"] = 0


def test_a_read_before_the_fork_shows_the_parent_as_it_was(branch: Branch) -> None:
    before = branch.tag("before")
    river(branch, 3)
    fork = branch.fork(f"{branch.name}-fork")
    assert len(fork.run(lambda tx: tx.entities_frame("Reach"))) == 4
    assert len(fork.transaction(at=before).entities_frame("Reach")) == 1


def test_a_strong_frame_of_kept_rows_conflicts_with_a_later_write(branch: Branch) -> None:
    fork = branch.fork(f"{branch.name}-fork")
    tx = fork.transaction("strong")
    tx.entities_frame("Reach")
    fork.run(lambda other: other.create("c", "Reach"))
    tx.set("b", {"reaches": 1})
    with pytest.raises(Conflict):
        tx.commit()


def test_a_rare_type_is_found_without_a_scan_and_phantoms_conflict(
    branch: Branch, traffic: Counter[str]
) -> None:
    river(branch, 20_000)
    branch.run(lambda tx: tx.create("dam/1", "Dam"))
    past = branch.tag("one-dam")

    def dams(tx: Transaction) -> list[str]:
        return sorted(each.id for each in tx.scan("Dam"))

    for _ in range(100):  # Shards scan for as long as it takes them to make their lists.
        traffic.clear()
        assert branch.run(dams) == ["dam/1"]
        if traffic["requests"] <= 8:
            break
    assert traffic["requests"] <= 8  # One for each shard, and the commit. A scan takes over 15.

    for edit in (lambda tx: tx.put("reach/7", "Dam"), lambda tx: tx.put("dam/1", "Ruin")):
        tx = branch.transaction("strong")
        tx.set("a", {"dams": len(dams(tx))})
        branch.run(edit)
        with pytest.raises(Conflict):
            tx.commit()
    assert branch.run(dams) == ["reach/7"]
    assert dams(branch.transaction(at=past)) == ["dam/1"]


def test_hubs_and_wide_entities_amid_what_is_inherited(branch: Branch) -> None:
    ids = river(branch, 6000)
    for number, hub in enumerate(ids[:3]):
        with branch.transaction("weak") as tx:
            tx.set(ids[-1 - number], {f"p{each}": each for each in range(17_000)})
            for key in range(25_000):
                tx.link(hub, "feeds", ids[key % 6000], key=str(key))

    def read(tx: Transaction) -> list[Any]:
        links = tx.links_frame().set_index(["source", "type", "target", "key"])
        return [rows(tx.entities_frame(props=["km", "p0", "p9999"])), rows(links)]

    assert branch.fork(f"{branch.name}-fork").run(read) == branch.run(read)


def test_rows_from_before_a_revival_are_not_used(branch: Branch) -> None:
    frames = InheritedFrames(branch._nodes)

    def fetch() -> Any:
        return SimpleNamespace(size=0)

    kept = [frames.get(Inheritance(revivals=count), ReadFrame(), fetch) for count in (0, 0, 1)]
    assert kept[0] is kept[1] is not kept[2]
