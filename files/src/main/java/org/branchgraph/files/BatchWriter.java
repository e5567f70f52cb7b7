package org.branchgraph.files;

import static org.branchgraph.api.Edit.CREATE_FIELD_NUMBER;
import static org.branchgraph.api.Edit.LINK_FIELD_NUMBER;
import static org.branchgraph.api.Edit.PUT_FIELD_NUMBER;

import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.branchgraph.api.Edit;
import org.branchgraph.api.Link;
import org.branchgraph.client.AlreadyExistsException;

/** Commits an import's edits. Each method returns once all that it was given is committed. */
final class BatchWriter {
  private final Workspace workspace;
  private final Checkpoint checkpoint;
  private final Progress progress;
  private volatile boolean allNew;

  BatchWriter(Workspace workspace, Checkpoint checkpoint, Progress progress) {
    this.workspace = workspace;
    this.checkpoint = checkpoint;
    this.progress = progress;
    allNew = checkpoint.isEmpty();
  }

  /** Whether none of the entities written so far was on the branch before. */
  boolean wereAllNew() {
    return allNew;
  }

  void unlink(List<org.branchgraph.client.Link> old) {
    List<Link> links =
        Lists.transform(
            old,
            link ->
                Link.newBuilder()
                    .setSource(link.source())
                    .setType(link.type())
                    .setTarget(link.target())
                    .setKey(link.key())
                    .build());
    Batches.forEach(
        links.size(),
        number -> links.get(number).getSerializedSize(),
        batch ->
            commit(
                Lists.transform(
                    links.subList(batch.from(), batch.to()),
                    link -> Edit.newBuilder().setUnlink(link).build())));
  }

  /** Makes an edit of each id. */
  void write(List<String> ids, Function<String, Edit> edit) {
    Batches.forEach(
        ids.size(),
        number -> ids.get(number).length(),
        batch -> {
          commit(Lists.transform(ids.subList(batch.from(), batch.to()), edit::apply));
          progress.add(batch.size());
        });
  }

  /**
   * Creates the entities for as long as that works, which spares the nodes a read of each.
   *
   * @param additions the edits to entities that will exist by then, whatever the branch held
   * @param beforeChange runs before any entity that was on the branch is changed
   */
  void writeEntities(
      String name, Spool puts, BitSet additions, IntPredicate unchanged, Runnable beforeChange) {
    if (IntStream.range(0, puts.size()).anyMatch(unchanged)) {
      allNew = false;
    }
    IntFunction<Edit> hopeful =
        rank ->
            edit(
                additions.get(puts.number(rank)) ? PUT_FIELD_NUMBER : CREATE_FIELD_NUMBER,
                puts,
                rank);
    write(
        name,
        puts,
        unchanged.negate(),
        ranks -> {
          try {
            if (allNew) {
              commit(ranks, hopeful);
              return;
            }
          } catch (AlreadyExistsException e) {
            allNew = false;
          }
          beforeChange.run();
          commit(ranks, rank -> edit(PUT_FIELD_NUMBER, puts, rank));
        });
  }

  void writeLinks(Spool links, IntPredicate kept, IntPredicate unchanged) {
    // A link that an earlier run left out may be wanted now.
    int hash =
        IntStream.range(0, links.size())
            .filter(kept.negate())
            .reduce(0, (sum, link) -> HashCommon.murmurHash3(sum + link + 1));
    write(
        "links " + hash,
        links,
        kept.and(unchanged.negate()),
        ranks -> commit(ranks, rank -> edit(LINK_FIELD_NUMBER, links, rank)));
  }

  private void write(String name, Spool spool, IntPredicate kept, Consumer<int[]> commit) {
    Batches.forEach(
        spool.size(),
        spool::weight,
        batch -> {
          String mark = name + " from " + batch.from() + " to " + batch.to();
          int[] ranks = batch.numbers().filter(rank -> kept.test(spool.number(rank))).toArray();
          if (!checkpoint.has(mark)) {
            commit.accept(ranks);
            checkpoint.note(mark);
          }
          progress.add(ranks.length);
        });
  }

  /**
   * As an unknown field, the subject goes onto the wire without being decoded and encoded again.
   */
  private static Edit edit(int kind, Spool spool, int rank) {
    var subject =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(spool.subject(rank)).build();
    return Edit.newBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(kind, subject).build())
        .build();
  }

  private void commit(int[] ranks, IntFunction<Edit> edit) {
    List<Edit> edits =
        Arrays.stream(ranks).mapToObj(edit).collect(Collectors.toCollection(ArrayList::new));
    if (!edits.isEmpty()) {
      // The client finds the commit's shard, and if need be its outcome, by the first edit.
      edits.set(0, decoded(edits.getFirst()));
      commit(edits);
    }
  }

  private static Edit decoded(Edit edit) {
    try {
      return Edit.parseFrom(edit.toByteString());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(new IOException("a temporary file is damaged", e));
    }
  }

  private void commit(List<Edit> edits) {
    workspace.run(
        transaction -> {
          edits.forEach(transaction::edit);
          return edits;
        });
  }
}
