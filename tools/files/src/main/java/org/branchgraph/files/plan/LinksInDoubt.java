package org.branchgraph.files.plan;

import static org.branchgraph.files.values.BadValue.quote;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.branchgraph.api.TextFiles;
import org.branchgraph.client.Link;
import org.branchgraph.files.BadFileException;
import org.branchgraph.files.ImportOptions.Existing;
import org.branchgraph.files.Progress;
import org.branchgraph.files.export.JsonLinesWriter;
import org.branchgraph.files.rows.Staging;
import org.branchgraph.files.scratch.Earliest;
import org.branchgraph.files.scratch.Fact;
import org.branchgraph.files.scratch.Fact.Tag;
import org.branchgraph.files.scratch.Scratch;
import org.branchgraph.files.scratch.Sorter;
import org.branchgraph.files.values.JsonValues;

/**
 * The stored links that no row lists, and that the table may or may not have made. The import
 * writes them to a file and stops. The user then names those to remove by passing that file back.
 */
public final class LinksInDoubt {
  private final Staging staging;
  private final Sorter links;
  private final Sorter linksIfRenamed;
  private final Earliest first = new Earliest();
  private final Earliest unmatched = new Earliest();

  LinksInDoubt(Staging staging, Scratch scratch) {
    this.staging = staging;
    this.links = new Sorter(scratch);
    this.linksIfRenamed = new Sorter(scratch);
  }

  /** Passes on the links that the user has named. */
  void readNamed() throws IOException {
    Path file = staging.options.removeLinks;
    if (file == null) {
      return;
    }
    try (InputStream bytes = Files.newInputStream(file);
        BufferedReader lines = TextFiles.reader(bytes, file.toString())) {
      long number = 0;
      for (String line; (line = lines.readLine()) != null; ) {
        number++;
        if (!line.isBlank()) {
          staging.passNamed(parse(line, file, number), number);
        }
      }
    }
  }

  /** Takes a link that is in doubt, and that the user has not named. */
  void add(Fact at, Link link) {
    String subject = "no row lists the " + describe(link);
    String name = staging.table(at).name;
    String other =
        link.origins().stream()
            .map(Link.Origin::table)
            .filter(each -> !each.equals(name))
            .findFirst()
            .orElse(null);
    String cause;
    if (other == null) {
      cause = "and the branch does not show whether this table made it";
    } else if (name.isEmpty()) {
      cause = "which came from the table %s, not from an export".formatted(quote(other));
    } else if (at.tag() == Tag.OWN || at.tag() == Tag.UNLISTED) {
      cause =
          "which the table %s has too, and the branch does not show whether that is this one under another name"
              .formatted(quote(other));
    } else if (staging.table(at).needsRenameToOwn(link)) {
      cause =
          "which came from the table %s, while %s may be a new name; pass --table with the old name if the files correct that table"
              .formatted(quote(other), quote(name));
    } else if (staging.table(at).isNamed) {
      cause =
          "which came from the table %s, and the branch does not show whether that is this one before it was named"
              .formatted(quote(other));
    } else {
      cause =
          "which came from the table %s; pass --table with that name if the files correct that table, or with their own, %s, if they are another"
              .formatted(quote(other), quote(name));
    }
    first.offer(at, subject + ", " + cause);
    links.add(at);
  }

  /** Takes another table's link, beside the rows of a table that has no link on the branch yet. */
  void addIfRenamed(Fact link) {
    linksIfRenamed.add(link);
  }

  /** A new table has nothing of its own to correct, and seldom repeats another one's links. */
  private void addIfCorrected(Fact at) {
    Link link = Link.of(at.link());
    Existing existing = staging.options.existing;
    if (existing.replaces()
        || existing == Existing.UPDATE
        || link.origins().stream()
            .anyMatch(origin -> staging.table(at).repeatedTables.contains(origin.table()))) {
      add(at, link);
    }
  }

  /** Takes a line of the user's list for which no link goes. */
  void addUnmatched(Fact line) {
    Link link = Link.of(line.link());
    unmatched.offer(line, describe(link));
  }

  private static String describe(Link link) {
    return "%s link %s with the key %s"
        .formatted(quote(link.type()), LinkPlanner.ends(link), quote(link.key()));
  }

  /** They are no error, since an earlier run of the same command may have removed their links. */
  void noteUnmatched(Progress progress) {
    unmatched.ifAny(
        (at, link) ->
            progress.note(
                "lines of %s remove nothing (%s in all), such as line %s: no %s is in doubt"
                    .formatted(
                        staging.options.removeLinks,
                        Progress.number(unmatched.count()),
                        at.line(),
                        link)));
  }

  void refuseIfAny(Progress progress) throws IOException {
    linksIfRenamed.forEachRange(range -> range.forEachRemaining(this::addIfCorrected));
    if (first.count() == 0) {
      return;
    } else if (staging.options.decidesDoubts()) {
      progress.note(
          "links that no row lists, and that this table is not known to have made, stay (%s in all)"
              .formatted(Progress.number(first.count())));
      return;
    }
    Path file = Files.createTempFile(staging.options.reportFolder, "links-in-doubt-", ".jsonl");
    try (var out = new JsonLinesWriter(file)) {
      links.forEachRange(range -> range.forEachRemaining(fact -> out.write(Link.of(fact.link()))));
      out.publish();
    }
    first.ifAny(
        (at, cause) -> {
          throw staging.error(
              at,
              ("%s. The links in doubt (%s in all) are listed in %s; pass that file to --remove-links,"
                      + " without the lines of those that are to stay, or pass --add to keep them all")
                  .formatted(cause, Progress.number(first.count()), file));
        });
  }

  private static Link parse(String line, Path file, long number) {
    try {
      if (JsonValues.parse(line) instanceof Map<?, ?> row
          && row.get("source") instanceof String source
          && row.get("type") instanceof String type
          && row.get("target") instanceof String target
          && row.get("key") instanceof String key) {
        return new Link(source, type, target, key, Map.of());
      }
    } catch (IOException e) {
      String cause =
          e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage();
      throw new BadFileException(file, number, "this is not valid JSON: " + cause);
    }
    throw new BadFileException(
        file,
        number,
        "a link needs its source, type, target and key as text, as export writes them");
  }
}
