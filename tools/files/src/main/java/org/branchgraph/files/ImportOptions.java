package org.branchgraph.files;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.branchgraph.files.rows.LinkTable;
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
    /** Keeps them, and lets a row correct the link between its ends. */
    UPDATE,
    /** Removes those whose source the files describe, and the props whose cells are empty. */
    REPLACE,
    /** Also removes all the table's other links, and the other entities of the files' types. */
    REPLACE_ALL;

    public boolean replaces() {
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

  // Columns go by their names or numbers. Where these are null, the header's names decide.
  public @Nullable String idColumn;
  public @Nullable String sourceColumn;
  public @Nullable String targetColumn;
  public @Nullable String typeColumn;
  public @Nullable String linkTypeColumn;
  public Map<String, String> renames = Map.of();
  public List<String> ignoredColumns = List.of();
  public List<String> textColumns = List.of();
  public List<String> numberColumns = List.of();

  /** In a table of both entities and links, the columns that describe the link. */
  public List<String> linkColumns = List.of();

  /** The titles of a file without a header. */
  public List<String> columns = List.of();

  public boolean header = true;
  public PropCase propCase = PropCase.AUTO;
  public List<String> nulls = List.of();
  public Missing missing = Missing.REFUSE;
  public Existing existing = Existing.ASK;
  public boolean attach = true;

  /** What the log is to say of the commits. */
  public String message = "";

  /** The name that the links store as their origin. See {@link LinkTable} for the default. */
  public @Nullable String table;

  /** Whether the table takes for its own the links that it lists and that have no origin. */
  public boolean adopt;

  /** The links in doubt that are to go, as a refused import has listed them. The others stay. */
  public @Nullable Path removeLinks;

  /** Whether all links in doubt stay, as they do under {@link Existing#ADD} in any case. */
  public boolean keepLinksInDoubt;

  /** Where a refused import lists the links in doubt. */
  public Path reportFolder = Path.of(System.getProperty("java.io.tmpdir"));

  /** Whether a row may give another type to an entity that has one. */
  public boolean retype;

  /** Whether a row that looks like a second header is a row. */
  public boolean oneHeader;

  /** What becomes of an apostrophe that may only keep a cell from being a formula. */
  public enum Apostrophes {
    KEEP,
    REMOVE
  }

  /** Null keeps it with a note, and refuses an id that is a number but for it. */
  public @Nullable Apostrophes apostrophes;

  public Charset encoding = StandardCharsets.UTF_8;

  // For rows that name no type.
  public String type = "";
  public @Nullable String linkType;

  // Where these are null, the file has to leave no doubt.
  public @Nullable Character delimiter;
  public @Nullable DecimalMark decimalMark;
  public @Nullable Quotes quotes;
  public @Nullable Integer skipLines;
  public @Nullable String comment;

  /** What parts several ends in one cell, or an empty text if every cell is one id. */
  public @Nullable String endSeparator;

  /** Whether the user has said what becomes of the links in doubt. */
  public boolean decidesDoubts() {
    return keepsOtherLinks() || removeLinks != null;
  }

  public boolean keepsOtherLinks() {
    return keepLinksInDoubt || existing == Existing.ADD;
  }

  /** The columns that an option names, and that a mistyped name would silently miss. */
  public Set<String> optionalColumns() {
    Set<String> names = new LinkedHashSet<>(renames.keySet());
    Stream.of(ignoredColumns, linkColumns).forEach(names::addAll);
    Stream.of(typeColumn, linkTypeColumn).filter(Objects::nonNull).forEach(names::add);
    return names;
  }

  /**
   * Equal for options that make the same entities and links of a file. It leaves out those that
   * answer a refusal, which the second run of an import may have to add.
   */
  public String meaning() {
    return Arrays.asList(
            entities.isEmpty(),
            links.isEmpty(),
            idColumn,
            sourceColumn,
            targetColumn,
            typeColumn,
            linkTypeColumn,
            new TreeMap<>(renames),
            new TreeSet<>(ignoredColumns),
            new TreeSet<>(linkColumns),
            new TreeSet<>(nulls),
            columns,
            header,
            propCase,
            table,
            type,
            linkType,
            skipLines,
            comment)
        .toString();
  }

  public boolean namesColumn(String title) {
    return title.equals(idColumn) || title.equals(sourceColumn) || renames.containsKey(title);
  }

  public String defaultLinkType() {
    return Objects.requireNonNullElse(linkType, "link");
  }
}
