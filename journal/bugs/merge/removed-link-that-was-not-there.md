# `link --remove` claimed to have removed a link that was not there

**Found by** a model, testing independently, on b2a09857.

**How it showed.** With the ends in the wrong order it printed "Removed the link", and the link stayed.

**Cause.** Unlinking an absent link is no error, and the command never looked.

**Fix.** It reads the source's links of that type first, and says that there was no such link. It still exits with 0.

**Cost.** One listing of links.

**Test.** `FileCommandsTest`, which removes a link twice.
