package org.branchgraph.core.collector.prune;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.branchgraph.core.collector.scan.Walk;
import org.branchgraph.core.graph.Condemned;
import org.branchgraph.core.graph.ContentRef;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Version;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.shard.StoredValues;

/** One page of the search for versions that nobody needs. It runs off the lane. */
final class Gleaning {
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

  private final IntFunction<Needs> needsOf;
  private final SortedMap<Integer, Finds> finds = new TreeMap<>();
  private final List<HeldVersions.Held> held = new ArrayList<>();
  private int found;
  private int layer;
  private Needs needs;

  /** A key of the last entity met whose flag stands, or may. */
  private byte[] flagged = {};

  /** A key of the last entity met of whose header a version stays, or may. */
  private byte[] remembered = {};

  Gleaning(IntFunction<Needs> needsOf) {
    this.needsOf = needsOf;
    needs = needsOf.apply(layer);
  }

  SortedMap<Integer, Finds> finds() {
    return finds;
  }

  /** The versions that stay only for a hold. */
  List<HeldVersions.Held> held() {
    return held;
  }

  /** The page starts in the middle of an entity, perhaps past its flag. */
  void resume(Walk walk) {
    if (walk.valid() && walk.part().compareTo(Part.CONDEMNED) > 0) {
      flagged = walk.key();
    }
    if (walk.valid() && walk.part() != Part.HEADER) {
      remembered = walk.key();
    }
  }

  /** Takes whole records up to that position; false if the page was full before. */
  boolean glean(Walk walk, long until) {
    while (walk.valid() && walk.position() < until) {
      if (found >= FOUND_MAX || walk.steps() >= STEPS_MAX) {
        return false;
      }
      if (Keys.layerAt(walk.position()) != layer) {
        layer = Keys.layerAt(walk.position());
        needs = needsOf.apply(layer);
      }
      gleanRecord(walk);
    }
    return true;
  }

  /**
   * Versions come newest first. A tombstone can go only if no older version stays, or that one
   * would show through.
   */
  private void gleanRecord(Walk walk) {
    byte[] first = walk.key();
    Part part = walk.part();
    if (part == Part.CONDEMNED && isFlag(walk.value())) {
      flagged = first;
    }
    List<byte[]> lastTombstones = new ArrayList<>(0);
    int foundBefore = found;
    walk.skipAbove(needs.from());
    for (long replacedAt = Long.MAX_VALUE; walk.isInRecordOf(first); walk.next()) {
      long stamp = walk.stamp();
      boolean holdable = !part.isCollectors() || isSwept(part, walk.value());
      long holder = holdable && replacedAt <= needs.from() ? needs.holder(stamp, replacedAt) : 0;
      if (holder != 0) {
        held.add(new HeldVersions.Held(walk.position(), holder));
      }
      if (replacedAt <= needs.from() && holder == 0) {
        add(walk.key(), walk.value(), findsOfLayer().replaced);
      } else if (isSpent(walk, part)) {
        lastTombstones.add(walk.key());
      } else {
        lastTombstones.clear();
        remembered = part == Part.HEADER ? first : remembered;
      }
      replacedAt = stamp;
    }
    // An old one with nothing under it was kept for what it hides, and asking again is dear.
    boolean kept =
        found == foundBefore
            && lastTombstones.size() == 1
            && Keys.stamp(lastTombstones.getFirst()) <= needs.judged()
            && !part.isCollectors();
    if (!kept) {
      lastTombstones.reversed().forEach(key -> add(key, new byte[0], findsOfLayer().tombstones));
    }
  }

  /** Besides tombstones: news of a sweep, and pardons, that no transaction or merge can want. */
  private boolean isSpent(Walk walk, Part part) {
    return switch (part) {
      case CONDEMNED ->
          isSwept(part, walk.value())
              ? walk.stamp() <= needs.sweepsAbove() && !isIn(walk, remembered)
              : !isFlag(walk.value());
      case PARDON -> !isIn(walk, flagged);
      default -> !StoredValues.isLive(walk.value());
    };
  }

  private static boolean isIn(Walk walk, byte[] entity) {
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

  private void add(byte[] stored, byte[] value, List<Version> list) {
    ByteString key = Keys.recordKey(stored);
    list.add(Version.newBuilder().setKey(key).setStamp(Keys.stamp(stored)).build());
    found++;
    findsOfLayer().bytes += stored.length + value.length;
    if (Keys.part(key) == Part.CONTENT && StoredValues.isLive(value)) {
      findsOfLayer().bytes +=
          Protos.parse(ContentRef.parser(), StoredValues.value(value)).getSize();
    }
  }

  private Finds findsOfLayer() {
    return finds.computeIfAbsent(layer, unused -> new Finds());
  }
}
