# Keeping files whole under every writer

## The problem

[Files and arrays](files-and-arrays.md) are ordinary entities and links, which is why forks, syncs and the collector needed no change. Merges assume that chunks never change, and the guide asked users not to edit them.
Models that tested 0.6.0 lost files without editing them on purpose: by a pattern without types, a frame that was written back, or an import. Only a chunk's content was guarded.

## The rule

**Slots and hidden props are one value, which changes only in a commit that edits the entity's chunks, or with the entity.** All clients of 0.6.0 send an `EditChunks` before they write that layout by plain edits, so they pass.

Only the last option was built. The others were rejected from the code, and have no numbers.

| Option | Verdict |
| --- | --- |
| Hide chunks from scans and queries | The cleanest for users. But exports, digests and every fast path of the query engine would need to agree, and edits by id would still pass |
| Refuse the layout's names in plain edits | Clients of 0.6.0 write them so |
| A plain link replaces what its slot held | No slot has two chunks, but a stale frame silently brings old chunks back under new metadata |
| Judge each edit as it is planned | A file's props, content and slot change in three edits, in an order that differs between clients. A program that deletes everything meets a chunk before its owner |
| **Judge the finished plan** | `LayoutGuard` compares what is stored with what the plan leaves. It reads as the edits do, so the commit checks those reads, also in a weak transaction |

A commit that names no chunk and no hidden prop pays one pass over its edits, with no read.

Bulk writers skip, and single edits are refused. Whoever writes `MATCH (n) SET ...` or a whole frame did not mean the chunks, and a refusal would make one file break every such program. Whoever names a chunk should be told.

## The exception

An import makes a new file in many commits: entities first, then links. Its commits have a mark already, and may fill what is empty. Until it ends, reading the file is an error, `check` names it, and a merge refuses it.
A store's missing chunks would read as fill values, so the importer writes its metadata last. The importer of 0.6.0 and an import in parts by commits do not.
Parts of 0.6.0 that go by commits have no mark, and are refused at a file. Loads by files are one commit, and have only the rules that need no read. An import in parts therefore does not notice links to chunks that were cut out of an export; `check` does, for files.

## Under faults

`FilesUnderFaultsTest` races weak writers with others that write back stale props and links. Its first run showed that a stale `~size` can be set on a file that has since become small. That stays allowed: the prop means nothing beside plain content, and `set_content` leaves the same state.
Files were not added to the campaign, since a new workload changes what all its fixed seeds play.

## What cannot be found

A slot that 0.6.0 let a query remove from an array looks like a chunk of fill values. `check` cannot name that. `diff` shows it as removed chunks, and a revert brings them back.
