package org.branchgraph.core.commits;

import com.google.common.collect.Iterables;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.branchgraph.api.CommitInfo;
import org.branchgraph.api.ImportMarks;
import org.branchgraph.api.LogPage;
import org.branchgraph.api.LogRequest;
import org.branchgraph.core.catalog.Branch;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Limits;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.Pages;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.runtime.Deadline;
import org.branchgraph.core.runtime.Stamps;
import org.branchgraph.core.view.View;
import org.branchgraph.core.view.ViewReader;

/**
 * Keeps what a merge brought, in two places. The log reads it at no cost from the end of the
 * commit's stored message. Copies have no log, so it is also a record, which travels with the data.
 */
public final class MergeNotes {
  private static final String NAME = "merge note ";
  private static final int ID_DIGITS = 16;

  /** The number of every cluster is odd. */
  private static final long NO_CLUSTER = 2;

  private static final Span ALL =
      Spans.between(key("0".repeat(ID_DIGITS)), key("g".repeat(ID_DIGITS)));

  private MergeNotes() {}

  /** The message to commit with. */
  public static String marked(String message, MergeNote note) {
    return message + Limits.MERGE_MARK + BaseEncoding.base64().encode(note.toByteArray());
  }

  public static Optional<MergeNote> in(String stored) {
    int mark = stored.indexOf(Limits.MERGE_MARK);
    try {
      return mark < 0
          ? Optional.empty()
          : Optional.of(
              MergeNote.parseFrom(
                  BaseEncoding.base64()
                      .decode(stored.substring(mark + Limits.MERGE_MARK.length()))));
    } catch (InvalidProtocolBufferException | IllegalArgumentException ownWords) {
      // Earlier releases let users write the mark.
      return Optional.empty();
    }
  }

  /** The user's message, and what its marks say. */
  static CommitInfo read(String stored) {
    return in(stored)
        .map(
            note ->
                ImportMarks.read(stored.substring(0, stored.indexOf(Limits.MERGE_MARK))).toBuilder()
                    .mergeFrom(note.getCommit())
                    .build())
        .orElseGet(() -> ImportMarks.read(stored));
  }

  /** The record for a commit with this stored message, if that has a note. */
  public static Optional<Version> record(String stored, String author, long requestId) {
    return in(stored)
        .map(
            note ->
                Records.of(
                    key(HexFormat.of().toHexDigits(requestId)),
                    note.toBuilder()
                        .setNoCluster(NO_CLUSTER)
                        .setCommit(read(stored).toBuilder().setAuthor(author))
                        .build()));
  }

  public static boolean isNote(ByteString key) {
    return Spans.contains(ALL, key);
  }

  private static ByteString key(String id) {
    return Keys.of(Keys.ROOT, Part.MERGED, NAME + id);
  }

  /** The stamp up to which a copy's merges are those of its source's parents. */
  static long ownAfter(Branch copy) {
    return copy.hasDescent() ? copy.getDescent().getOwn(0).getAfter() : copy.getForkedAt();
  }

  /**
   * Adds to a page of a log the merges that came by a sync or a restore.
   *
   * @param request with its {@code until} and its limit filled in
   * @param own the stamp above which merges count
   * @param until the last stamp that came as a copy
   */
  static LogPage addCopied(
      LogPage page,
      LogRequest request,
      long own,
      long until,
      View view,
      ViewReader reader,
      Deadline deadline) {
    long since = Math.max(own, page.hasRest() ? page.getRest().getUntil() : request.getSince());
    long listed = request.getListedFrom() == 0 ? Long.MAX_VALUE : request.getListedFrom();
    NavigableMap<Long, CommitInfo> entries = new TreeMap<>();
    page.getCommitsList().forEach(commit -> entries.put(commit.getStamp(), commit));
    entries.tailMap(listed).clear();
    for (Span span = ALL; span != null && since < until; ) {
      Page notes = reader.read(view, List.of(span), 0, false, deadline).getFirst();
      for (Version stored : Pages.versions(notes)) {
        long stamp = stored.getStamp();
        CommitInfo merge = describe(stored);
        if (stamp > since
            && stamp <= Math.min(until, listed - 1)
            && (request.getAuthor().isEmpty() || request.getAuthor().equals(merge.getAuthor()))) {
          entries.merge(stamp, merge, (sync, _) -> merge.toBuilder().mergeFrom(sync).build());
        }
        if (entries.size() > request.getLimit() + 1) {
          entries.pollFirstEntry();
        }
      }
      span = Spans.after(span, notes);
    }
    LogPage.Builder more = page.toBuilder().clearCommits();
    more.addAllCommits(Iterables.limit(entries.descendingMap().values(), request.getLimit()));
    if (entries.size() > request.getLimit()) {
      // The copy cannot be read at a merge's stamp, so that cannot be the next page's `until`.
      more.setRest(request.toBuilder().setListedFrom(more.getCommitsList().getLast().getStamp()));
    }
    return more.build();
  }

  private static CommitInfo describe(Version stored) {
    return Protos.parse(MergeNote.parser(), stored.getValue()).getCommit().toBuilder()
        .setStamp(stored.getStamp())
        .setStampBefore(stored.getStamp() - 1)
        .setUnixMicros(Stamps.firstUnixMicrosWith(stored.getStamp()))
        .build();
  }
}
