# `--encoding` for one file garbled the others

**Found by** a model, testing independently, on b2a09857.

**How it showed.** Beside a file that needed `windows-1252`, JSON and a CSV file with UTF-8's mark gave ids such as `MÃ¼hle`.

**Cause.** The option applied to every file.

**Fix.** A file with that mark is UTF-8, and so is JSON beside delimited text. JSON alone still follows the option.

**Cost.** JSON in another encoding has to be imported apart from CSV. A CSV file in UTF-8 without the mark still follows the option.

**Test.** `MeantColumnsTest.anEncodingForOneFileLeavesMarkedUtf8AndJsonAlone`.

**Found later** by a model that tested the fix. JSON in Latin-1 beside CSV was refused. It is now read as UTF-8 only if it is valid as such, which costs one more reading. Test: `MeantColumnsTest.jsonThatIsNoUtf8HasTheEncodingOfTheOption`.
