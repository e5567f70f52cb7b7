package org.branchgraph.core.collector.sweep;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Records;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.runtime.Parallel;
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

  private final BranchAccess branch;

  /** The hashes of the flags of deferred garbage, which stay for a later pass. */
  private final LongSet standing = new LongOpenHashSet();

  private final Set<ByteString> onTargets = new LinkedHashSet<>();
  private final long waitingMax;

  Flags(BranchAccess branch, long waitingMax) {
    this.waitingMax = waitingMax;
    this.branch = branch;
  }

  /**
   * Flags the entities and their links' targets. A flag that is there already keeps its stamp, so
   * transactions that overlap one another without end cannot defer the garbage without end.
   */
  void condemn(List<Candidate> doomed) {
    // Not in the survey's snapshot: the round before may have set or lifted these since.
    new Findings(branch, branch.latest())
        .readFlagsOf(targetsOf(doomed).filter(each -> !each.isDoomed()).distinct().toList());
    flagEntities(doomed);
    flagTargets(targetsOf(doomed));
  }

  void flagEntities(List<Candidate> doomed) {
    List<Candidate> unflagged = doomed.stream().filter(each -> each.condemnedAt == 0).toList();
    inCommits(
        unflagged,
        some -> {
          List<ByteString> headers = Lists.transform(some, each -> Keys.header(each.id));
          long stamp =
              rewrite(headers, header -> flag(Keys.condemned(Keys.entity(header.getKey()))));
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

  void leaveStanding(List<Candidate> deferred) {
    flagsFor(deferred).forEach(key -> standing.add(hash(key)));
  }

  /**
   * Lifts what is left of the flags that condemning these entities took. Those of their targets
   * wait for {@link #finish} while there is room, since the next round may need them again.
   */
  void liftFor(List<Candidate> condemned) {
    List<ByteString> onEntities = new ArrayList<>();
    flagsFor(condemned)
        .forEach(key -> (Keys.part(key) == Part.CONDEMNED ? onEntities : onTargets).add(key));
    lift(onEntities);
    if (onTargets.size() > waitingMax) {
      finish();
    }
  }

  /** The targets' flags share their keys with nothing, so they need not be read. */
  void finish() {
    List<ByteString> keys =
        onTargets.stream().filter(key -> !standing.contains(hash(key))).toList();
    onTargets.clear();
    inCommits(keys, some -> branch.write(Lists.transform(some, Records::tombstone)));
  }

  /** Lifts both kinds of flag from the entities. */
  void liftFrom(List<String> ids) {
    lift(
        ids.stream()
            .flatMap(id -> Stream.of(Keys.condemned(id), Keys.sourcesCondemned(id)))
            .toList());
  }

  private void lift(List<ByteString> flags) {
    List<ByteString> keys = flags.stream().filter(key -> !standing.contains(hash(key))).toList();
    inCommits(
        keys,
        some ->
            rewrite(
                some,
                flag ->
                    flag.getValue().equals(Condemned.FLAGGED)
                        ? Records.tombstone(flag.getKey())
                        : null));
  }

  private <T> void inCommits(List<T> all, Consumer<List<T>> commit) {
    Parallel.forEach(branch.lane(), Lists.partition(all, PER_COMMIT), COMMITS_AT_ONCE, commit);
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

  /** An entity that was removed took its own flags along. */
  private static Set<ByteString> flagsFor(List<Candidate> condemned) {
    Set<ByteString> keys = new LinkedHashSet<>();
    condemned.stream()
        .filter(each -> !each.isAbsent())
        .forEach(each -> keys.add(Keys.condemned(each.id)));
    targetsOf(condemned)
        .filter(each -> !each.isAbsent())
        .forEach(each -> keys.add(Keys.sourcesCondemned(each.id)));
    return keys;
  }

  private static Stream<Candidate> targetsOf(List<Candidate> sources) {
    return sources.stream().flatMap(source -> source.targets.stream());
  }

  private static long hash(ByteString key) {
    return Keys.wideHash(key.toByteArray(), 0, key.size());
  }

  private static Version flag(ByteString key) {
    return Records.of(key, Condemned.FLAGGED);
  }
}
