# A locale with other digits lost the log at every restart

Found by a model, testing independently. Nodes that ran under `fa_IR` or `ar_EG` came back from a kill without their commits, and called themselves healthy.

**Cause.** Segments were named with `%010d` in the default locale, and read back only if named in ASCII digits. Any other name was passed over, so the log looked new.

**Fix.** No text of the product depends on the locale any more, and Error Prone's `DefaultLocale` and `StringCaseLocaleUsage` fail the build if some does. Plain numbers are formatted with `%s`,
the rest with `Locale.ROOT`. A segment's name may have any digits, so existing folders open whole. A `.wal` file whose name cannot be read, as in a locale that cannot decode it, stops the start by name.

**Cost.** Numbers in messages no longer use the reader's separators.

**Test.** `SegmentNamesTest`.
