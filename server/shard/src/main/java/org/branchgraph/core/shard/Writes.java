package org.branchgraph.core.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.store.PackedContent;

/**
 * What a commit writes, packed once. The same bytes are in the request, the read and write set and
 * the log entry, and are what each replica stores from.
 *
 * @param records as in a page, but in any order, and their stamps mean nothing
 * @param contents the keys and contents of the records that have any, which are too large to copy
 */
public record Writes(ByteString records, List<Version> contents) {
  private static final int PACKED_CONTENT_BYTES_MIN = 512;

  /** Puts the versions into the request. Safe on a worker. */
  public static CommitRequest.Builder pack(
      Collection<Version> versions, CommitRequest.Builder into) {
    Writes packed = of(versions);
    into.setRecords(packed.records).setRecordCount(versions.size());
    return packed.contents.isEmpty() ? into : into.addAllContents(packed.contents);
  }

  /**
   * Compresses the request's contents, so that neither the network nor the log carries them whole,
   * and no replica has to. Only from {@code ClusterVersion.SINCE_0_6_0} on. Safe on a worker.
   */
  public static CommitRequest.Builder packContents(CommitRequest.Builder request) {
    for (int i = 0; i < request.getContentsCount(); i++) {
      Version plain = request.getContents(i);
      if (plain.getContent().size() >= PACKED_CONTENT_BYTES_MIN) {
        byte[] packed = PackedContent.pack(plain.getContent().toByteArray());
        request.setContents(
            i,
            plain.toBuilder()
                .setContent(UnsafeByteOperations.unsafeWrap(packed))
                .setContentIsPacked(true));
      }
    }
    return request;
  }

  /** The request without what it writes, reads and checks. */
  public static CommitRequest.Builder cleared(CommitRequest request) {
    return request.toBuilder()
        .clearRecords()
        .clearRecordCount()
        .clearContents()
        .clearUnpackedWrites()
        .clearReads()
        .clearChecks()
        .clearIdPosition()
        .clearOperations();
  }

  public static Writes of(Collection<Version> versions) {
    int bytes = 0;
    for (Version each : versions) {
      int payload = each.getValue().size() + each.getRemains().size();
      bytes = Math.addExact(bytes, PageWriter.bytesOf(each.getKey().size(), payload));
    }
    PageWriter records = new PageWriter(bytes);
    List<Version> contents = new ArrayList<>(0);
    for (Version each : versions) {
      if (each.getContent().isEmpty()) {
        records.add(each);
      } else {
        records.add(each.toBuilder().clearContent().build());
        contents.add(each.toBuilder().clearValue().clearRemains().build());
      }
    }
    return new Writes(records.packed(), contents);
  }

  public static Writes of(CommitRequest request) {
    return request.getUnpackedWritesCount() > 0
        ? of(request.getUnpackedWritesList())
        : new Writes(request.getRecords(), request.getContentsList());
  }

  /** The commit in its present form, if an earlier release logged it. */
  public static Commit upgraded(Commit logged) {
    if (!logged.hasUnpackedId()) {
      return logged;
    }
    Commit.Builder commit =
        logged.toBuilder()
            .setClient(logged.getUnpackedId().getClient())
            .setSequence(logged.getUnpackedId().getSequence());
    return of(logged.getUnpackedWritesList()).addTo(commit).build();
  }

  /** What is applied if the request commits, with the sums that its adds came to. */
  public static Commit commitOf(CommitRequest request, long stamp, Collection<Version> sums) {
    Commit.Builder commit =
        Commit.newBuilder()
            .setLayer(request.getLayer())
            .setClient(request.getId().getClient())
            .setSequence(request.getId().getSequence())
            .setAttempt(request.getAttempt())
            .setStamp(stamp)
            .setStage(request.getStage())
            .setMessage(request.getMessage())
            .setAuthor((int) request.getToken());
    return of(request).and(sums).addTo(commit).build();
  }

  PageCursor cursor() {
    return PageCursor.of(records);
  }

  /** With further versions, which have no content. */
  private Writes and(Collection<Version> more) {
    return more.isEmpty() ? this : new Writes(records.concat(of(more).records), contents);
  }

  public Commit.Builder addTo(Commit.Builder commit) {
    return (contents.isEmpty() ? commit : commit.addAllContents(contents)).setRecords(records);
  }
}
