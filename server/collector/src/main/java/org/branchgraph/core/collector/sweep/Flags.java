package org.branchgraph.core.collector.sweep;

import static org.branchgraph.core.runtime.Failure.Kind.CONFLICT;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.branchgraph.core.collector.mark.Fingerprints;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Failure;
import org.branchgraph.core.runtime.Parallel;
import org.branchgraph.core.view.View;
import org.jspecify.annotations.Nullable;

/**
 * Sets and lifts one branch's flags. They hide nothing: a flag too many costs a reader a pardon,
 * and one too few makes the {@link Deletion} spare the entity. But an entity's flag shares its key
 * with the record that it was swept, which merges rely on. So a flag that comes late, as from a
 * former coordinator, must not be written.
 */
final class Flags {
  private static final int PER_COMMIT = 1000;
  private static final int COMMITS_AT_ONCE = 4;

  /** A leader checks and applies so many in a few milliseconds. */
  private static final int PER_SHARD = 256;

  private static final int SHARDS_AT_ONCE = 16;

  private final BranchAccess branch;

  /** The hashes of the flags of deferred garbage, which stay for a later pass. */
  private final LongSet standing = new LongOpenHashSet();

  /** They were too many to remember, so all flags stay. */
  private boolean allStanding;

  Flags(BranchAccess branch) {
    this.branch = branch;
  }

  /**
   * Flags the entities, and the targets' incoming links. A flag that is there already keeps its
   * stamp, so transactions that overlap one another without end cannot defer the garbage without
   * end.
   */
  FlagReport condemn(FlagRequest request) {
    View snapshot = branch.view(request.getBranch());
    CandidateGraph findings = new CandidateGraph(branch, snapshot);
    List<Candidate> targets =
        request.getTargetsList().stream().map(findings::candidate).distinct().toList();
    findings.readFlagsOf(targets);
    List<ByteString> missing =
        Stream.concat(
                request.getEntitiesList().stream().map(Keys::condemned),
                targets.stream()
                    .filter(each -> each.sourcesCondemnedAt == 0)
                    .map(each -> Keys.sourcesCondemned(each.id)))
            .toList();
    FlagReport.Builder report = FlagReport.newBuilder();
    LongConsumer noteStamp = stamp -> report.setNewest(Math.max(report.getNewest(), stamp));
    shardByShard(missing, keys -> noteStamp.accept(set(snapshot, keys)));
    long setAt = report.getNewest();
    for (Candidate target : targets) {
      noteStamp.accept(target.sourcesCondemnedAt);
      report
          .addTargets(Fingerprints.of(target.id))
          .addStamps(target.sourcesCondemnedAt == 0 ? setAt : target.sourcesCondemnedAt);
    }
    return report.build();
  }

  /** Sets flags of both kinds, for entities that the snapshot has. Returns the newest stamp. */
  private long set(View snapshot, List<ByteString> keys) {
    List<ByteString> headers =
        keys.stream()
            .filter(key -> Keys.part(key) == Part.CONDEMNED)
            .map(key -> Keys.header(Keys.entity(key)))
            .toList();
    if (headers.isEmpty()) {
      return branch.write(Lists.transform(keys, Flags::flag));
    }
    try {
      return branch.commit(
          snapshot, Lists.transform(headers, Spans::of), keys.stream().map(Flags::flag).toList());
    } catch (Failure failure) {
      if (failure.kind() != CONFLICT) {
        throw failure;
      }
    }
    List<ByteString> onTargets =
        keys.stream().filter(key -> Keys.part(key) != Part.CONDEMNED).toList();
    return Math.max(flagExisting(headers), onTargets.isEmpty() ? 0 : set(snapshot, onTargets));
  }

  private long flagExisting(List<ByteString> headers) {
    return rewrite(headers, header -> flag(Keys.condemned(Keys.entity(header.getKey()))));
  }

  void flagEntities(List<Candidate> doomed) {
    List<Candidate> unflagged = doomed.stream().filter(each -> each.condemnedAt == 0).toList();
    inCommits(
        unflagged,
        some -> {
          long stamp = flagExisting(Lists.transform(some, each -> Keys.header(each.id)));
          some.forEach(each -> each.condemnedAt = stamp);
        });
  }

  /** Flags their incoming links. */
  void flagTargets(Stream<Candidate> all) {
    List<Candidate> targets = all.filter(each -> each.sourcesCondemnedAt == 0).distinct().toList();
    inCommits(
        targets,
        some -> {
          long stamp =
              branch.write(Lists.transform(some, each -> flag(Keys.sourcesCondemned(each.id))));
          some.forEach(each -> each.sourcesCondemnedAt = stamp);
        });
  }

  void leaveStanding(Garbage deferred, long rememberedMax) {
    allStanding |= standing.size() >= rememberedMax;
    if (allStanding) {
      return;
    }
    Round.membersOf(deferred).forEach(id -> standing.add(hash(Keys.condemned(id))));
    deferred.getTargetsList().forEach(id -> standing.add(hash(Keys.sourcesCondemned(id))));
  }

  boolean isStanding(ByteString flag) {
    return allStanding || standing.contains(hash(flag));
  }

  void liftFromEntities(List<String> ids) {
    lift(Lists.transform(ids, Keys::condemned));
  }

  /** The targets' flags share their keys with nothing, so they need not be read. */
  Empty liftFromTargets(FlagRequest request) {
    shardByShard(
        request.getTargetsList().stream().distinct().map(Keys::sourcesCondemned).toList(),
        keys -> branch.write(Lists.transform(keys, Records::tombstone)));
    return Empty.getDefaultInstance();
  }

  /** Lifts both kinds of flag from the entities. */
  void liftFrom(List<String> ids) {
    lift(
        ids.stream()
            .flatMap(id -> Stream.of(Keys.condemned(id), Keys.sourcesCondemned(id)))
            .toList());
  }

  /** Most have gone with their entities, so one snapshot first shows which are left. */
  private void lift(List<ByteString> flags) {
    List<Span> spans = flags.stream().filter(key -> !isStanding(key)).map(Spans::of).toList();
    List<ByteString> left = new ArrayList<>();
    if (!spans.isEmpty()) {
      branch
          .reading()
          .live(
              branch.latest(),
              spans,
              (flag, index) -> {
                if (isFlag(flag)) {
                  left.add(spans.get(index).getFrom());
                }
              });
    }
    inCommits(
        left,
        some -> rewrite(some, flag -> isFlag(flag) ? Records.tombstone(flag.getKey()) : null));
  }

  private static boolean isFlag(Version record) {
    return record.getValue().equals(Condemned.FLAGGED);
  }

  private <T> void inCommits(List<T> all, Consumer<List<T>> commit) {
    Parallel.forEach(branch.lane(), Lists.partition(all, PER_COMMIT), COMMITS_AT_ONCE, commit);
  }

  /** A commit on one shard needs no prepare, and so holds no lock across a round trip. */
  private void shardByShard(List<ByteString> keys, Consumer<List<ByteString>> commit) {
    Collection<List<ByteString>> byShard =
        Multimaps.asMap(Multimaps.index(keys, branch::shardOf)).values();
    Parallel.forEach(
        branch.lane(),
        byShard.stream().flatMap(all -> Lists.partition(all, PER_SHARD).stream()).toList(),
        Math.min(
            byShard.size(), branch.rpc().pacer().hasClients() ? COMMITS_AT_ONCE : SHARDS_AT_ONCE),
        commit);
  }

  /** Writes what the function makes of each of the records that exists. */
  private long rewrite(List<ByteString> keys, Function<Version, @Nullable Version> change) {
    return branch.rewrite(
        snapshot -> {
          List<Version> writes = new ArrayList<>();
          branch
              .reading()
              .live(
                  snapshot,
                  Lists.transform(keys, Spans::of),
                  (record, index) ->
                      Optional.ofNullable(change.apply(record)).ifPresent(writes::add));
          return writes;
        });
  }

  private static long hash(ByteString key) {
    return Keys.wideHash(key.toByteArray(), 0, key.size());
  }

  private static Version flag(ByteString key) {
    return Records.of(key, Condemned.FLAGGED);
  }
}
