# A corrected river row left its old link if the prop that named it was gone

**Found by** a model, testing independently.

**How it showed.** After the reach's prop was removed or the column renamed, a file of just the corrected rows left both links. So it did after an edit of the prop in a table that names the upstream end, and when a reach lost one of two channels to one reach that differ only in type.

**Cause.** The prop is the only evidence of which link a row made. Where it fell short, the import guessed: from the names of a link's props, and from whether other rows of the file were unchanged.

**Fix.** Those guesses are gone. A link is a row's own if the reach's props name it and no other link fits. If the table could have made a link and so could another, the import is refused until `--add` or `--replace` decides.
`RiverEnd` does that for links between the named ends, and `Strays` for the reach's other links, at either end and for reaches between junctions.

**Cost.** Some imports that the guesses got right now need an option: a river's first import beside another table of the same link type, and the removal of one of two channels to one reach.
A correction sorts each stored link of a river twice. A table of junctions also reads the links that lead to them.

**Weighed and dropped.** Storing with each link the table that wrote it would remove no guess, since three releases have written links without that, and they must still be corrected.
As a prop it would change digests and exports, and a program that links again would wipe it. As part of the key, two branches that import one row before and after the upgrade would merge into two links. A file also has no lasting name: each edition has another path, and perhaps other columns.

**The second fix.** Two cases were left. An outlet without its prop kept its link, because two histories leave the same branch and end with the same file:
import `a,b`, remove the prop, import `a,`; and import `a,`, import a canal from `a` to `b`, import `a,` again. Since the import cannot tell, it now refuses both.
The rule is that *an unlisted imported link is passed over only if the reach's props name another link, and its rows still have one*. That also covers a split reach that lost its prop and one of its channels.
An outlet is refused even while its prop names its link, or else an import that had passed would be refused when it is run again.

A reach between junctions kept its link if the files named neither of its old junctions. Now a reach that has no link where its props say makes the import scan the branch for links that bear its id or key.
One that is found far from the files' junctions is refused even with `--replace`, which would else remove any link of the branch whose key happens to be a reach's id.

This costs `--add` on every import of a river whose outlet has another table's link of the same type, with no props of its own. The scan also runs when a first import finds its reaches loaded already, as after an interruption.
Keys such as `1` are shared by many links, so there a file of only some rows may need `--add` to give an outlet a link.

**Left open by that.** An outlet's link with props that the table has no column for passes for another table's, though a user may have added them to the reach's own. Refusing it too was tried, and broke
`ReimportTest.aRiverTableReplacesItsOwnLinksAndNoOthers`: a river with a canal at its outlet is plain use, and has been corrected without an option since 0.2.0.

**Test.** `OtherLinksTest` and `DoubtfulLinksTest`. `aReachWhosePropIsGoneLosesTheLinkThatAUserGaveAProp` was expected to fail.

**Closed** by [storing the tables that list a link](../../design/link-origins.md), so the prop is no evidence any more, and `RiverEnd` and `Strays` are gone. A link to which a user has added a prop has lost its mark, and is listed for the user. A canal at an outlet has the mark of its own table, and needs no option. Tests: `OwnLinksTest`, and `DoubtfulLinksTest.aLinkThatAUserGaveAPropIsLeftToTheUser`.
