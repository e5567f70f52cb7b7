"""The Python client of Branchgraph, a distributed graph store with branches.

import branchgraph

db = branchgraph.connect("client.json")
with db.branch("main").transaction("strong") as tx:
    tx.create("reach/1", type="Reach", props={"flow": 3.5})
    tx.link("root", "contains", "reach/1")
"""

from branchgraph._activity import Activity, Quota, Usage
from branchgraph._branch import Branch
from branchgraph._compare import (
    ArrayChange,
    Digest,
    EntityChange,
    EntityState,
    LinkChange,
    MergeConflict,
    MergeResult,
    Revision,
    Row,
)
from branchgraph._data import Path
from branchgraph._database import Database, connect
from branchgraph._errors import (
    AlreadyExists,
    ConditionFailed,
    Conflict,
    Denied,
    Error,
    Expired,
    InvalidArgument,
    NotFound,
    OutcomeUnknown,
    QuotaExceeded,
    StillLinked,
    Unavailable,
)
from branchgraph._log import Commit
from branchgraph._query import Result
from branchgraph._rules import Rule, Violation
from branchgraph._transaction import Transaction
from branchgraph._values import Entity, Link, Value

__version__ = "0.7.0"

__all__ = [
    "Activity",
    "AlreadyExists",
    "ArrayChange",
    "Branch",
    "Commit",
    "ConditionFailed",
    "Conflict",
    "Database",
    "Denied",
    "Digest",
    "Entity",
    "EntityChange",
    "EntityState",
    "Error",
    "Expired",
    "InvalidArgument",
    "Link",
    "LinkChange",
    "MergeConflict",
    "MergeResult",
    "NotFound",
    "OutcomeUnknown",
    "Path",
    "Quota",
    "QuotaExceeded",
    "Result",
    "Revision",
    "Row",
    "Rule",
    "StillLinked",
    "Transaction",
    "Unavailable",
    "Usage",
    "Value",
    "Violation",
    "connect",
]
