# A reach between junctions took another's link, and later removed it

**Found by** a model, testing independently.

**How it showed.** A new reach renamed a canal's link between its junctions to its own key, even with `--add`, and its correction then removed that link. In a table that 0.2.0 had imported, a reach that moved beside another took that one's link.

**Cause.** To upgrade the links of earlier releases, a row took any link between its ends whose key an import had made. A correction likewise gave up the first such link between the old ends.

**Fix.** One rule now holds for every river table: *a row renames or removes a link only if the branch shows that it is the reach's, and that nothing else needs it. Otherwise the link stays, or an option decides.*
`JunctionReach` finds the reach's link: it joins the ends that the stored props name, and has the reach's key, or else the copy of its id that both earlier releases wrote. The link then carries its reach through the sort, so no other row can adopt it, and it changes in its reach's commit.
A row with a key takes any other link only if `--replace` would remove that anyway.

The same guesses had other effects, which went with them. A reach whose key changed, or whose table gained or lost its column of keys, doubled its link. So did one of two parallel reaches whose key is no prop, which is now refused: its present key may be its neighbour's at the old ends. The reach `0` took any link with the key `0`, and is now refused there.

**Cost.** Importing stored reaches again reads their sources' links once more, in batches. Each sorted record has four more bytes. An old link without a copy of the id needs `--replace` when its reach moves.

**Tried.** Counting a link with the copied id as the reach's beside one with its key: the random histories showed an unchanged table removing a link that `--add` had kept.

**Test.** `OtherLinksTest`, and `SeveralTablesTest`, which corrects several tables over the same places at random and compares the branch with all their rows.
