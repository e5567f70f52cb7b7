# A backup to a URL wrote a local folder

**How it showed.** `backup --out s3://lab/backups` said "Backed up", exited with 0, and had written the local folder `s3:`. So did `export` and `sync --export`.

**Cause.** Java takes any text for a path.

**Fix.** Before a command runs, each value of an option or parameter whose type is a path is refused if it begins with `scheme://` (`LocalPaths`). New options are covered by their type.

**Tried first:** a type converter for `Path`. With an option of many values, picocli takes a value that fails to convert for the end of the list, and reports an unmatched argument instead of the cause.

**Cost.** A folder whose name ends in a colon must be followed by one slash, not two.

**Test.** `LocalPathsTest`.
