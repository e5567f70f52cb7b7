package org.branchgraph.files;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What to import, and how to read it. */
public final class ImportOptions {
  /** What to do with a link whose end is neither in the files nor on the branch. */
  public enum Missing {
    REFUSE,
    SKIP,
    CREATE
  }

  /** How the names in a header become those of props. */
  public enum PropCase {
    /** In lower case if the whole header is in another case than the import looked for. */
    AUTO,
    KEEP,
    LOWER
  }

  public List<Path> entities = List.of();
  public List<Path> links = List.of();

  /** A column's name or number. Null goes by the header's names. */
  public @Nullable String idColumn;

  public @Nullable String sourceColumn;
  public @Nullable String targetColumn;
  public boolean header = true;
  public PropCase propCase = PropCase.AUTO;

  /** For entities whose row names no type. */
  public String type = "";

  /** For links whose row names no type. */
  public String linkType = "link";

  /** Cells that mean "nothing". */
  public List<String> nulls = List.of();

  public Missing missing = Missing.REFUSE;
  public boolean attach = true;

  /** Null takes whichever of comma, semicolon, tab, pipe and space fits the first lines. */
  public @Nullable Character delimiter;

  public Charset encoding = StandardCharsets.UTF_8;
  public boolean decimalComma;

  /** Columns to keep as text, whatever they look like. */
  public List<String> textColumns = List.of();
}
