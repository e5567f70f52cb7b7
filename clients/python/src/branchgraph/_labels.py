"""Branches' labels in requests."""

from collections.abc import Mapping

from branchgraph._values import refusal, text
from branchgraph.v1 import branches_pb2 as pb

Labels = Mapping[str, str]


def checked(labels: object) -> dict[str, str]:
    if labels is None:
        return {}
    if not isinstance(labels, Mapping):
        raise refusal("the labels", labels, "a dict of text to text")
    return {
        text("a label's name", name): text(f"the label {name!r}", value)
        for name, value in labels.items()
    }


def change(branch: str, labels: Mapping[str, str | None]) -> pb.SetLabelsRequest:
    return pb.SetLabelsRequest(
        branch=branch,
        set=checked({name: value for name, value in labels.items() if value is not None}),
        remove=[text("a label's name", name) for name, value in labels.items() if value is None],
    )


def of_forks(forks: object) -> dict[str, pb.LabelSet]:
    """Leaves out the forks that get none. A dict with other values is just a list of names."""
    given = forks.items() if isinstance(forks, Mapping) else ()
    wanted = {name: checked(its) for name, its in given if isinstance(its, Mapping)}
    return {name: pb.LabelSet(labels=labels) for name, labels in wanted.items() if labels}
