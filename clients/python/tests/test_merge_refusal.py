from typing import Any
from unittest.mock import Mock

import pytest

from branchgraph import Unavailable, _compare
from branchgraph.v1.changes_pb2 import Ticket
from branchgraph.v1.merge_pb2 import MergeProgress, MergeRequest, MergeResult


def test_a_refusal_for_want_of_room_is_final_though_the_merge_was_under_way() -> None:
    replies: list[Any] = [
        Ticket(version=1),
        MergeResult(progress=MergeProgress()),
        MergeResult(refusal="no room"),
    ]
    nodes = Mock(call=Mock(side_effect=replies), config=Mock(timeout=1))
    request = MergeRequest()

    with pytest.raises(Unavailable, match=r"^no room$"):
        _compare.merge(nodes, request, None)

    assert request.takes_refusal
