package org.branchgraph.files;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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

  /** What to do with links that an earlier import wrote, and that the files do not list. */
  public enum Existing {
    /** Keeps them, but refuses files that look like a correction of them. */
    ASK,
    ADD,
    /** Removes those whose source the files describe, and the props whose cells are empty. */
    REPLACE,
    /** Also removes all other imported links of the files' types, and entities of those types. */
    REPLACE_ALL;

    boolean replaces() {
      return this == REPLACE || this == REPLACE_ALL;
    }
  }

  /** How a cell holds a quote. */
  public enum Quotes {
    DOUBLE,
    BACKSLASH,
    NONE
  }

  /** The other of the two marks thousands. */
  public enum DecimalMark {
    POINT,
    COMMA
  }

  /** Files, or folders of a data set's parts. */
  public List<Path> entities = List.of();

  public List<Path> links = List.of();

  /** A column's name or number. Null goes by the header's names. */
  public @Nullable String idColumn;

  public @Nullable String sourceColumn;
  public @Nullable String targetColumn;
  public @Nullable String typeColumn;
  public @Nullable String linkTypeColumn;
  public boolean header = true;

  /** The titles of a file without a header. */
  public List<String> columns = List.of();

  /** New titles, by a column's title or number. */
  public Map<String, String> renames = Map.of();

  public List<String> ignoredColumns = List.of();

  /** In a table of both entities and links, the columns that describe only the link. */
  public List<String> linkColumns = List.of();

  public PropCase propCase = PropCase.AUTO;

  /** For entities whose row names no type. */
  public String type = "";

  /** For links whose row names no type. Null stands for "link". */
  public @Nullable String linkType;

  /** Cells that mean "nothing". */
  public List<String> nulls = List.of();

  public Missing missing = Missing.REFUSE;
  public Existing existing = Existing.ASK;
  public boolean attach = true;

  /** Null takes whichever of comma, semicolon, tab, pipe and space fits the first lines. */
  public @Nullable Character delimiter;

  public Charset encoding = StandardCharsets.UTF_8;

  // Where these are null, the file has to leave no doubt.
  public @Nullable DecimalMark decimalMark;
  public @Nullable Quotes quotes;
  public @Nullable Integer skipLines;
  public @Nullable String comment;

  /** Columns to keep as text, whatever they look like. */
  public List<String> textColumns = List.of();

  /** Columns to read as numbers, also where they look like codes. */
  public List<String> numberColumns = List.of();

  /** The columns that an option names, and that a mistyped name would silently miss. */
  List<String> optionalColumns() {
    return Stream.of(
            ignoredColumns.stream(),
            linkColumns.stream(),
            renames.keySet().stream(),
            Stream.ofNullable(typeColumn),
            Stream.ofNullable(linkTypeColumn))
        .flatMap(names -> names)
        .toList();
  }

  boolean namesColumn(String title) {
    return title.equals(idColumn) || title.equals(sourceColumn) || renames.containsKey(title);
  }

  String defaultLinkType() {
    return Objects.requireNonNullElse(linkType, "link");
  }
}
