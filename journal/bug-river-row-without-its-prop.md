# A corrected river row left its old link if the prop that named it was gone (partly open)

**Found by** a model, testing independently.

**How it showed.** After the reach's prop was removed or the column renamed, a file of just the corrected rows left both links. So it did after an edit of the prop in a table that names the upstream end, and when a reach lost one of two channels to one reach that differ only in type.

**Cause.** The prop is the only evidence of which link a row made. Where it fell short, the import guessed: from the names of a link's props, and from whether other rows of the file were unchanged.

**Fix.** Those guesses are gone. A link is a row's own if the reach's props name it and no other link fits. If the table could have made a link and so could another, the import is refused until `--add` or `--replace` decides.
`RiverEnd` does that for links between the named ends, and `Strays` for the reach's other links, at either end and for reaches between junctions.

**Cost.** Some imports that the guesses got right now need an option: a river's first import beside another table of the same link type, and the removal of one of two channels to one reach.
A correction sorts each stored link of a river twice. A table of junctions also reads the links that lead to them.

**Weighed and dropped.** Storing with each link the table that wrote it would remove no guess, since three releases have written links without that, and they must still be corrected.
As a prop it would change digests and exports, and a program that links again would wipe it. As part of the key, two branches that import one row before and after the upgrade would merge into two links. A file also has no lasting name: each edition has another path, and perhaps other columns.

**Still open.** A reach without its prop whose row names no end keeps its link, with a note. These two histories leave the same branch, and end with the same file:
import `a,b`, remove the prop, import `a,`; and import `a,`, import a canal from `a` to `b`, import `a,` again. The second must change nothing.
A reach between junctions whose props are gone keeps its link if the files name neither of its old junctions, since only a scan of the branch would find it.

**Test.** `OtherLinksTest`. `aReachThatBecomesAnOutletLosesItsLinkAlthoughItsPropIsGone` and `aReachBetweenNewJunctionsLosesItsLinkAlthoughItsPropsAreGone` are expected to fail.
