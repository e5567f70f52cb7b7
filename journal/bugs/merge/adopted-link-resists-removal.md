# An adopted link resisted its removal in a merge

**How it showed.** `import --adopt` is the step after an upgrade: it gives a table's old links their [origins](../../design/link-origins.md), and `diff` shows no change. A fork that had moved one of those links then
had a `link` conflict with that branch. With `--prefer` for the adopting side, the reach flowed both ways, and a reach that the fork had deleted came back. No release had the bug.

**Cause.** Where one side lacked a link, the merge compared the other side's whole value with the base, origins included.

**Fix.** Against a removal, a link counts as unchanged if its props are, unless one more table lists it than before (`Origins.yieldsToRemoval`). First origins do not count as one more. The rule also decides
whether a link keeps a deleted end alive. An end that comes back for another reason brings the link along.

**Test.** In `LinkOriginsTest`, the two tests of a link that was only adopted failed before the fix.

Three more merges [kept a link too many](merge-keeps-a-link-too-many.md).
