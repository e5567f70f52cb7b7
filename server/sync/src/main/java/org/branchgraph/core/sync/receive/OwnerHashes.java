package org.branchgraph.core.sync.receive;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.branchgraph.core.compare.OwnHashes;
import org.branchgraph.core.compare.RecordChange;
import org.branchgraph.core.compare.Sum;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.PageWriter;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.sync.chunk.PackedCargo;
import org.branchgraph.core.sync.chunk.Probes;
import org.branchgraph.core.sync.lineage.Runs;

/**
 * One pass over a chunk's records and those that they replace. It finds how far each owner's
 * records move the hash that the source knows, and the hashes to store. Safe on a worker.
 */
final class OwnerHashes {
  /**
   * @param published versions up to this stamp are those that the run replaces, {@linkplain
   *     #addDigests digested}
   * @param sampled as in the cargo
   * @param ownOnly whether the stored hashes leave out what the layer inherits
   * @param isWhole whether the chunk has all of a key's owner
   */
  record Terms(
      List<Long> stops,
      long published,
      boolean sampled,
      boolean ownOnly,
      Predicate<ByteString> isWhole) {
    /** Whether the source's figure counts the inherited value that this newest version replaces. */
    private boolean probes(Version newest) {
      return !sampled || Probes.includes(newest, stops.getLast());
    }

    private boolean isPublished(Version version) {
      return version.getStamp() <= published;
    }

    /** In order, all keys that the pass may ask for. */
    List<ByteString> inheritedKeys(Page stored) {
      List<ByteString> keys = new ArrayList<>();
      for (PageCursor record = PageCursor.of(stored); record.valid(); record.next()) {
        if (record.part().isOwned() && (!ownOnly || probes(record.version()))) {
          keys.add(record.key());
        }
      }
      return ownOnly ? keys.stream().distinct().toList() : withHashes(keys);
    }
  }

  /** As {@link PackedCargo#hashSteps}. */
  final LongList steps = new LongArrayList();

  final PageWriter hashes = new PageWriter();

  private final Terms terms;
  private final Function<ByteString, Sum> inherited;

  // Of the present owner, by stop.
  private final SortedMap<Long, Sum> sourceSteps = new TreeMap<>();
  private final SortedMap<Long, Sum> storedSteps = new TreeMap<>();
  private Version publishedHash = Version.getDefaultInstance();

  /**
   * @param stored the records and their owners' hashes, each oldest first
   * @param inherited the hash of an inherited record, or an inherited owner's; zero for none
   */
  OwnerHashes(Terms terms, Page stored, Function<ByteString, Sum> inherited) {
    this.terms = terms;
    this.inherited = inherited;
    List<Version> versions = new ArrayList<>();
    for (PageCursor record = PageCursor.of(stored); record.valid(); ) {
      ByteString key = record.key();
      Part part = record.part();
      if (part.isOwned()) {
        versions.add(record.version());
      } else if (part == Part.OWNER_HASH) {
        publishedHash = record.version();
      }
      int offset = record.offset();
      record.next();
      boolean sameOwner = record.valid() && record.hasEntityOf(offset);
      if (part.isOwned() && !(sameOwner && record.part() == part && key.equals(record.key()))) {
        add(key, versions);
        versions.clear();
      }
      if (!sameOwner) {
        endOwner(key);
      }
    }
  }

  /** Copies published versions, with each owned record's hash in place of its value. */
  static void addDigests(Page published, PageWriter digests) {
    for (PageCursor record = PageCursor.of(published); record.valid(); record.next()) {
      if (record.part().isOwned()) {
        Version.Builder digest = Version.newBuilder().setKey(record.key()).setStamp(record.stamp());
        if (record.isLive()) {
          digest.setValue(Sum.of(record.key(), RecordChange.valueOf(record.version())).toBytes());
        }
        digests.add(digest.build());
      } else {
        digests.add(record);
      }
    }
  }

  /** The keys without repeats, and after each owner's, that of its hash. */
  static List<ByteString> withHashes(List<ByteString> owned) {
    List<ByteString> keys = new ArrayList<>(2 * owned.size());
    for (int i = 0; i < owned.size(); i++) {
      ByteString key = owned.get(i);
      boolean last = i + 1 == owned.size() || !Keys.sameEntity(key, owned.get(i + 1));
      if (last || !key.equals(owned.get(i + 1))) {
        keys.add(key);
      }
      if (last) {
        keys.add(Keys.ownerHash(key));
      }
    }
    return keys;
  }

  private void add(ByteString key, List<Version> oldestFirst) {
    boolean probed = terms.probes(oldestFirst.getLast());
    Sum atSource = probed ? inherited.apply(key) : Sum.ZERO;
    Sum here = terms.ownOnly() ? Sum.ZERO : inherited.apply(key);
    for (Version version : oldestFirst) {
      Sum next =
          terms.isPublished(version)
              ? Sum.parse(version.getValue())
              : Sum.of(key, RecordChange.valueOf(version));
      boolean hides =
          terms.ownOnly() && !version.hasValue() && !inherited.apply(key).equals(Sum.ZERO);
      Sum nextHere = hides ? Sum.of(key, OwnHashes.HIDDEN) : next;
      if (version.getStamp() > terms.published()) {
        Long stop = Runs.stopOf(terms.stops(), version.getStamp());
        sourceSteps.merge(stop, next.minus(atSource), Sum::plus);
        storedSteps.merge(stop, nextHere.minus(here), Sum::plus);
      }
      atSource = probed || version.getStamp() > terms.published() ? next : Sum.ZERO;
      here = nextHere;
    }
  }

  private void endOwner(ByteString anyKey) {
    sourceSteps.forEach((stop, step) -> PackedCargo.addStep(step, steps));
    if (terms.isWhole().test(anyKey)) {
      ByteString key = Keys.ownerHash(anyKey);
      Sum hash =
          publishedHash.getStamp() != 0 || terms.ownOnly()
              ? Sum.parse(publishedHash.getValue())
              : inherited.apply(key);
      for (var step : storedSteps.entrySet()) {
        if (!step.getValue().equals(Sum.ZERO)) {
          hash = hash.plus(step.getValue());
          hashes.add(version(key, step.getKey(), hash));
        }
      }
    }
    sourceSteps.clear();
    storedSteps.clear();
    publishedHash = Version.getDefaultInstance();
  }

  static Version version(ByteString key, long stamp, Sum hash) {
    Version.Builder version = Version.newBuilder().setKey(key).setStamp(stamp);
    return (hash.equals(Sum.ZERO) ? version : version.setValue(hash.toBytes())).build();
  }
}
