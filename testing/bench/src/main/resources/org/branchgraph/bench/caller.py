"""Makes one scenario's calls for PythonCaller.java: a line of JSON in, and a line of JSON out."""

import base64
import functools
import json
import sys
import time
from typing import Any

import branchgraph
from branchgraph import Branch, Entity, Transaction

RESOLVE_SECONDS = 180
ENDING_IN_CONTENT = ("create", "set_content")


class Caller:
    def __init__(self, props_per_entity: int) -> None:
        self.props_per_entity = props_per_entity
        self.attempts = 0

    def look_up(self, branch: Branch) -> None:
        """Only gets the branch known before the first call that is timed."""

    def edit(self, branch: Branch, edits: list[list[Any]]) -> int:
        tx = branch.transaction("weak")
        for method, *arguments in edits:
            if method in ENDING_IN_CONTENT:
                arguments[-1] = base64.b64decode(arguments[-1])
            getattr(tx, method)(*arguments)
        return tx.commit()

    def read(self, branch: Branch, start: str, content: bool, hops: int) -> int:
        def follow(tx: Transaction) -> int:
            ids, seen, count = [start], {start}, 0
            for hop in range(hops):
                found = self._whole(tx.get_many(ids, content and hop == 0, links=True))
                targets = [link.target for entity in found for link in entity.links or ()]
                count += len(targets)
                ids = [id for id in dict.fromkeys(targets) if id not in seen]
                seen.update(ids)
            return count

        return branch.run(follow, "weak")

    def upstream(self, branch: Branch, start: str, limit: int) -> list[str]:
        return branch.run(lambda tx: tx.traverse(start, "in", limit=limit), "weak")

    def transfer(
        self,
        branch: Branch,
        ids: list[str],
        changes: list[int],
        link: tuple[str, str] | None,
        required: int | None,
    ) -> int:
        def move(tx: Transaction) -> int:
            self.attempts += 1
            if required is None:
                for entity, change in zip(self._whole(tx.get_many(ids)), changes, strict=False):
                    tx.set(entity.id, {"amount": entity.props["amount"] + change})
            else:
                for id in ids:
                    tx.require(id, "amount", at_least=required)
                for id, change in zip(ids, changes, strict=False):
                    tx.add(id, {"amount": change})
            if link:
                tx.link(ids[0], *link)
            return tx.commit()

        self.attempts = 0
        return branch.run(move)

    def _whole(self, found: list[Entity | None]) -> list[Entity]:
        entities = [e for e in found if e is not None and len(e.props) >= self.props_per_entity]
        if len(entities) < len(found):
            raise AssertionError(f"a live entity or some of its props are missing: {found}")
        return entities


def settle(unknown: branchgraph.OutcomeUnknown) -> dict[str, object]:
    """A scenario cannot go on before it knows."""
    deadline = time.monotonic() + RESOLVE_SECONDS
    while time.monotonic() < deadline:
        try:
            stamp = unknown.resolve()
        except (branchgraph.OutcomeUnknown, branchgraph.Unavailable):
            time.sleep(0.1)
        else:
            return {"refused": str(unknown)} if stamp is None else {"value": stamp}
    return {"failed": f"a commit's outcome stayed unknown: {unknown}"}


def main() -> None:
    branch_named = functools.cache(branchgraph.connect(sys.argv[1]).branch)
    caller = Caller(int(sys.argv[2]))
    for line in sys.stdin:
        method, branch, *arguments = json.loads(line)
        answer: dict[str, object]
        try:
            answer = {"value": getattr(caller, method)(branch_named(branch), *arguments)}
        except branchgraph.OutcomeUnknown as unknown:
            answer = settle(unknown)
        except (branchgraph.Unavailable, branchgraph.Conflict) as refusal:
            answer = {"refused": str(refusal)}
        except (branchgraph.Error, AssertionError) as error:
            answer = {"failed": repr(error)}
        print(json.dumps(answer | {"attempts": caller.attempts}), flush=True)


main()
