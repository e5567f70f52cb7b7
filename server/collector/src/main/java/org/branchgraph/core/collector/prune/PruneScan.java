package org.branchgraph.core.collector.prune;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.branchgraph.core.collector.scan.VersionCursor;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Remains;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.StoredValues;

/** One page of the search for versions that nobody needs. It runs off the lane. */
final class PruneScan {
  private static final int STEPS_MAX = 30_000;
  private static final int FOUND_MAX = 4000;

  /** What was found in one layer. */
  static final class Finds {
    /** Can go in any order. */
    final List<Version> replaced = new ArrayList<>();

    /** Can go after those, unless they hide an inherited record. */
    final List<Version> tombstones = new ArrayList<>();

    long bytes;

    int count() {
      return replaced.size() + tombstones.size();
    }
  }

  private final IntFunction<RetainedStamps> needsOf;
  private final LastCommits lastCommits;
  private final SortedMap<Integer, Finds> finds = new TreeMap<>();
  private final List<HeldVersions.Held> held = new ArrayList<>();
  private int found;
  private int layer;
  private RetainedStamps retainedStamps;

  /** A key of the last entity met whose flag stands, or may. */
  private byte[] flagged = {};

  /** The last header met that a sweep has left. */
  private Version swept = Version.getDefaultInstance();

  PruneScan(IntFunction<RetainedStamps> needsOf, LastCommits lastCommits) {
    this.lastCommits = lastCommits;
    this.needsOf = needsOf;
    retainedStamps = needsOf.apply(layer);
  }

  SortedMap<Integer, Finds> finds() {
    return finds;
  }

  /** The versions that stay only for a hold. */
  List<HeldVersions.Held> held() {
    return held;
  }

  /** The page starts in the middle of an entity, perhaps past its flag. */
  void resume(VersionCursor walk) {
    if (walk.valid() && walk.part().compareTo(Part.CONDEMNED) > 0) {
      flagged = walk.key();
    }
  }

  /** Takes whole records up to that position; false if the page was full before. */
  boolean glean(VersionCursor walk, long until) {
    while (walk.valid() && walk.position() < until) {
      if (found >= FOUND_MAX || walk.steps() >= STEPS_MAX) {
        return false;
      }
      if (Keys.layerAt(walk.position()) != layer) {
        layer = Keys.layerAt(walk.position());
        retainedStamps = needsOf.apply(layer);
      }
      gleanRecord(walk);
    }
    return true;
  }

  /**
   * Versions come newest first. A tombstone can go only if no older version stays, or that one
   * would show through.
   */
  private void gleanRecord(VersionCursor walk) {
    byte[] first = walk.key();
    Part part = walk.part();
    if (part == Part.CONDEMNED && isFlag(walk.value())) {
      flagged = first;
    }
    List<Version> lastTombstones = new ArrayList<>(0);
    int foundBefore = found;
    // A sweep leaves content under the version that it was written with.
    boolean holdsContent = false;
    // A sweep tells by the oldest header who else may have the entity.
    boolean tellsBirth = part == Part.HEADER && StoredValues.isLive(walk.value());
    Runnable dropBirth = () -> {};
    walk.skipAbove(retainedStamps.from());
    for (long replacedAt = Long.MAX_VALUE; walk.isInRecordOf(first); walk.next()) {
      long stamp = walk.stamp();
      if (part == Part.HEADER
          && replacedAt == Long.MAX_VALUE
          && StoredValues.hasRemains(walk.value())) {
        swept = version(walk);
      }
      boolean holdable = !part.isCollectors() || isSwept(part, walk.value());
      long holder =
          holdable && replacedAt <= retainedStamps.from()
              ? retainedStamps.holder(stamp, replacedAt)
              : 0;
      if (holder != 0) {
        held.add(new HeldVersions.Held(walk.position(), holder, false));
      }
      boolean unneeded = replacedAt <= retainedStamps.from() && holder == 0 && !holdsContent;
      boolean spent = !unneeded && !holdsContent && isSpent(walk, part);
      holdsContent =
          part == Part.CONTENT && !unneeded && !spent && StoredValues.hasRemains(walk.value());
      tellsBirth &= StoredValues.isLive(walk.value());
      if (tellsBirth) {
        dropBirth.run();
        dropBirth = () -> {};
      }
      if (unneeded && tellsBirth && retainedStamps.isShared(stamp, Long.MAX_VALUE)) {
        Version birth = named(walk).build();
        byte[] value = walk.value();
        dropBirth = () -> add(birth, value, findsOfLayer().replaced);
      } else if (unneeded) {
        add(named(walk).build(), walk.value(), findsOfLayer().replaced);
      } else if (spent) {
        lastTombstones.add(withItsCommit(version(walk)));
      } else {
        lastTombstones.clear();
        if (part.isMerged()) {
          keep(StoredValues.hasRemains(walk.value()) ? Remains.writtenAt(version(walk)) : stamp);
        }
      }
      replacedAt = stamp;
    }
    // An old one with nothing under it was kept for what it hides, and asking again is dear.
    boolean kept =
        found == foundBefore
            && lastTombstones.size() == 1
            && lastTombstones.getFirst().getStamp() <= retainedStamps.judged()
            && !part.isCollectors();
    if (!kept) {
      lastTombstones.reversed().forEach(each -> add(each, new byte[0], findsOfLayer().tombstones));
    }
  }

  /** What a sweep has cleared stands for the same commit as the header, which leaves the trace. */
  private Version withItsCommit(Version tombstone) {
    return Remains.isClearedWith(tombstone, swept)
        ? tombstone.toBuilder().setRemains(swept.getRemains()).build()
        : tombstone;
  }

  private void keep(long commit) {
    lastCommits.keep(layer, retainedStamps.nextReadable(commit), commit);
  }

  private static Version.Builder named(VersionCursor walk) {
    return Version.newBuilder().setKey(Keys.recordKey(walk.key())).setStamp(walk.stamp());
  }

  /** With the head of its remains, which tells the commit that it stands for. */
  private static Version version(VersionCursor walk) {
    Version.Builder version = named(walk);
    if (StoredValues.hasRemains(walk.value())) {
      version.setRemains(
          ByteString.copyFrom(
              StoredValues.value(walk.value()).substring(0, Remains.HEAD_BYTES).toByteArray()));
    }
    return version.build();
  }

  /**
   * Besides tombstones: remains, news of a sweep and pardons that no transaction or merge can want.
   */
  private boolean isSpent(VersionCursor walk, Part part) {
    return switch (part) {
      case CONDEMNED ->
          isSwept(part, walk.value())
              ? walk.stamp() <= retainedStamps.recordedAfter()
                  && (!retainedStamps.leftNoRemains(walk.stamp()) || !mayBeMerged(walk, 0))
              : !isFlag(walk.value());
      case PARDON -> !isIn(walk, flagged);
      default ->
          StoredValues.hasRemains(walk.value())
              ? !mayBeMerged(walk, Remains.since(StoredValues.value(walk.value())))
              : !StoredValues.isLive(walk.value());
    };
  }

  /** Whether a merge may yet meet what the layer had from that stamp until the walk's. */
  private boolean mayBeMerged(VersionCursor walk, long since) {
    long holder = since < walk.stamp() ? retainedStamps.holder(since, walk.stamp()) : 0;
    long abroad = since < walk.stamp() ? retainedStamps.holderAbroad(since, walk.stamp()) : 0;
    if (holder != 0) {
      held.add(new HeldVersions.Held(walk.position(), holder, false));
    } else if (abroad != 0) {
      held.add(new HeldVersions.Held(walk.position(), abroad, true));
    }
    return holder != 0 || abroad != 0 || retainedStamps.isShared(since, walk.stamp());
  }

  private static boolean isIn(VersionCursor walk, byte[] entity) {
    return entity.length > 0 && walk.isInEntityOf(entity);
  }

  private static boolean isSwept(Part part, byte[] value) {
    return part == Part.CONDEMNED
        && StoredValues.isLive(value)
        && StoredValues.value(value).equals(Condemned.SWEPT);
  }

  private static boolean isFlag(byte[] value) {
    return StoredValues.isLive(value) && StoredValues.value(value).equals(Condemned.FLAGGED);
  }

  private void add(Version version, byte[] value, List<Version> list) {
    ByteString key = version.getKey();
    list.add(version);
    found++;
    findsOfLayer().bytes += Keys.LAYER_BYTES + key.size() + Keys.STAMP_BYTES + value.length;
    if (Keys.part(key) == Part.CONTENT && StoredValues.isLive(value)) {
      findsOfLayer().bytes +=
          Protos.parse(ContentRef.parser(), StoredValues.value(value)).getSize();
    }
  }

  private Finds findsOfLayer() {
    return finds.computeIfAbsent(layer, unused -> new Finds());
  }
}
