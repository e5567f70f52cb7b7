package org.branchgraph.cli.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.google.common.base.Strings;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.cli.print.Printable;
import org.jspecify.annotations.Nullable;

/** A commit, as a document and for people. */
record LogEntry(
    long stamp,
    String time,
    @Nullable String author,
    String message,
    @JsonInclude(Include.NON_EMPTY) String mergedFrom,
    @JsonInclude(Include.NON_NULL) @Nullable List<String> mergedAuthors,
    @JsonInclude(Include.NON_DEFAULT) boolean mergedAuthorsPartial) {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  static LogEntry of(CommitInfo commit) {
    return new LogEntry(
        commit.getStamp(),
        timeOf(commit.getUnixMicros()),
        Strings.emptyToNull(commit.getAuthor()),
        commit.getMessage(),
        commit.getMergedFrom(),
        commit.getMergedFrom().isEmpty() ? null : commit.getMergedAuthorsList(),
        commit.getMergedAuthorsPartial());
  }

  static String timeOf(long unixMicros) {
    return TIME.format(Instant.EPOCH.plus(unixMicros, ChronoUnit.MICROS));
  }

  String line() {
    return Printable.line(
            "%s  %s  %s  %s%s"
                .formatted(stamp, time, author == null ? "-" : author, message, origin()))
        .stripTrailing();
  }

  private String origin() {
    if (mergedAuthors == null) {
      return "";
    }
    String by = mergedAuthors.isEmpty() ? "" : ", by " + String.join(", ", mergedAuthors);
    return "  (from %s%s%s)"
        .formatted(mergedFrom, by, mergedAuthorsPartial ? "; not all authors may be known" : "");
  }
}
