# An incomplete export behind a symbolic link was imported

**Found by** a model that reviewed the code.

**How it showed.** One of two parts had run. An import of links to `entities` and `links` exited with 0 and half of the rows.

**Cause.** The marks were looked for beside the path as it was typed, and only for the folder that was given.

**Fix.** Each folder that the import walks is checked under its real path and under every link on the way to it. A part's own folder is checked too.

**Weighed and dropped.** The real path alone loses a case that worked: `entities` itself may be a link to another disk, with the marks beside the link.

**Cost.** None that matters. Links to single files are still taken as the user's choice.

**Test.** `ExportFolderTest.noLinkHidesAMissingPart` and `onePartIsImportedOnlyIfItIsWhole`.
