# A weak query across branches was stale in a cut, and did not say so

**Found by** a model, testing independently.

**How it showed.** The client's node was cut off, and two others were in reach. A query with `across=True` gave the value of 10 s before at every try, while each branch alone gave the new one. A weak `db.scan` read all its rows in the same cut, and then timed out.

**Cause.** `BranchSet` built each branch's `Begin` field by field, and three fields had been forgotten. Its deadline also lacked `endsAtCut`, and the outer transaction reads nothing, so it had no age to report. The scan ended by listing all branches, which needs the catalog's majority.

**Fix.** Each branch begins from a copy of the client's `Begin`, less what belongs to one branch, so a field that is added later comes along. The reply has the greatest age of the branches. Both clients end a scan with `RETURN 1 LIMIT 0` across its branches, so the node's one check serves both.

**Cost.** In a cut, a scan no longer notices a deletion on the other side, as a query across branches never did. Otherwise it saves a listing of all branches.

**Test.** `AcrossAsAloneTest.aNodeThatIsCutOffRefusesOrTellsTheAge`, which fails without the three fields. Its first version passed on the old code: a node that had served no weak read before the cut refused for not knowing the time. The scan in a cut was checked only on real nodes; `test_a_branch_that_goes_meanwhile_is_an_error` covers its check.
