package org.branchgraph.core.shard;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.graph.Span;
import org.branchgraph.core.graph.Spans;
import org.branchgraph.core.graph.Values;
import org.branchgraph.core.graph.Version;
import org.jspecify.annotations.Nullable;

/**
 * What a request reads and writes, coarsely: which parts, at which positions. Writes never clash
 * with writes, since the higher stamp wins, so any number of commits can link to a hub at once.
 * Conditions and adds are known prop by prop.
 */
final class Footprint {
  private static final int WRITE_SHIFT = 16;
  private static final int ALL_PARTS = (1 << WRITE_SHIFT) - 1;

  private static final int PROP_WRITTEN = 1 << WRITE_SHIFT << Part.PROP.code();

  private record Range(long first, long last) {}

  /** For each position, a bit for each part read, and above those a bit for each part written. */
  private final Long2IntMap parts = new Long2IntOpenHashMap(2);

  /** Reads that pass over many entities. */
  private final List<Range> scans = new ArrayList<>(0);

  /** By their keys. */
  private Map<ByteString, PropOperation> operations = Map.of();

  private ListMultimap<Long, PropOperation> operationsByPosition = ImmutableListMultimap.of();
  private List<Version> writes = List.of();
  private @Nullable Map<ByteString, Version> writesByKey;
  private Long2LongMap propBytes = Long2LongMaps.EMPTY_MAP;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;

  private final int layer;

  /** It counts as reading and writing all of the layer. */
  private final boolean total;

  private Footprint(int layer, boolean total) {
    this.layer = layer;
    this.total = total;
  }

  static Footprint ofReads(int layer, List<Span> spans) {
    Footprint footprint = new Footprint(layer, false);
    spans.forEach(span -> footprint.read(layer, span));
    return footprint;
  }

  /** Links to the entity are left out, so that no reader holds up those who link to a hub. */
  static Footprint ofLease(int layer, Span span) {
    Footprint footprint = new Footprint(layer, false);
    footprint.add(Keys.position(layer, span.getFrom()), Spans.parts(span) & ~Side.INCOMING.parts());
    return footprint;
  }

  static Footprint of(CommitRequest request) {
    int layer = request.getLayer();
    Footprint footprint = new Footprint(layer, request.getStage() != 0);
    for (Check check : request.getChecksList()) {
      footprint.add(Keys.position(layer, check.getKey()), 1 << Part.HEADER.code());
    }
    for (Reads reads : request.getReadsList()) {
      reads.getSpansList().forEach(span -> footprint.read(layer, span));
    }
    for (Version write : request.getWritesList()) {
      ByteString key = write.getKey();
      long position = Keys.position(layer, key);
      Part part = Keys.part(key);
      footprint.add(position, 1 << WRITE_SHIFT << part.code());
      if (part == Part.PROP) {
        footprint.addPropBytes(position, write.getSerializedSize());
      }
    }
    footprint.writes = request.getWritesList();
    if (request.getOperationsCount() > 0) {
      footprint.operate(request.getOperationsList());
    }
    return footprint;
  }

  private void operate(List<PropOperation> all) {
    operations = Maps.uniqueIndex(all, PropOperation::getKey);
    operationsByPosition = Multimaps.index(all, each -> Keys.position(layer, each.getKey()));
    for (Map.Entry<Long, PropOperation> each : operationsByPosition.entries()) {
      add(each.getKey(), 1 << Part.HEADER.code());
      if (each.getValue().getAmountsCount() > 0) {
        add(each.getKey(), PROP_WRITTEN);
        addPropBytes(each.getKey(), each.getValue().getKey().size() + Values.NUMBER_BYTES_MAX);
      }
    }
  }

  boolean hasOperations() {
    return !operations.isEmpty();
  }

  @Nullable PropOperation operationOn(ByteString key) {
    return operations.get(key);
  }

  /** What it stores under the key, whatever is there. */
  @Nullable Version writeOf(ByteString key) {
    if (writesByKey == null) {
      writesByKey = Maps.uniqueIndex(writes, Version::getKey);
    }
    return writesByKey.get(key);
  }

  boolean operatesOnWritesOf(Footprint other, long position) {
    return hasOperations()
        && !other.writes.isEmpty()
        && operationsByPosition.get(position).stream()
            .anyMatch(each -> other.writeOf(each.getKey()) != null);
  }

  /** Whether the one that goes first could keep the other waiting there. */
  boolean competesWith(Footprint other, long position) {
    return readsWritesOf(other, position)
        || other.readsWritesOf(this, position)
        || ((hasOperations() || other.hasOperations())
            && touchesPropsAt(position)
            && other.touchesPropsAt(position));
  }

  boolean readsAllOf(Footprint other, long position) {
    return (other.parts.get(position) & ~parts.get(position) & ALL_PARTS) == 0;
  }

  private boolean touchesPropsAt(long position) {
    return (parts.get(position) & PROP_WRITTEN) != 0 || operationsByPosition.containsKey(position);
  }

  LongSet positions() {
    return parts.keySet();
  }

  boolean isTotal() {
    return total;
  }

  boolean sharesLayerWith(Footprint other) {
    return layer == other.layer;
  }

  boolean hasScans() {
    return !scans.isEmpty();
  }

  boolean liesWithin(long from, long to) {
    return first >= from && last < to;
  }

  long propBytesAt(long position) {
    return propBytes.get(position);
  }

  boolean writesAt(long position) {
    return parts.get(position) > ALL_PARTS;
  }

  boolean readsWritesOf(Footprint other, long position) {
    return (parts.get(position) & (other.parts.get(position) >>> WRITE_SHIFT)) != 0;
  }

  boolean scansWritesOf(Footprint other) {
    for (Range scan : scans) {
      if (scan.last() >= other.first && scan.first() <= other.last) {
        for (long position : other.positions().toLongArray()) {
          if (position >= scan.first() && position <= scan.last() && other.writesAt(position)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private void read(int layer, Span span) {
    long position = Keys.position(layer, span.getFrom());
    if (Spans.isWithinEntity(span)) {
      add(position, Spans.parts(span));
    } else {
      Range scan = new Range(position, Keys.firstPosition(layer) + Spans.lastHash(span));
      scans.add(scan);
      extend(scan.first(), scan.last());
    }
  }

  private void add(long position, int bits) {
    parts.put(position, parts.get(position) | bits);
    extend(position, position);
  }

  private void addPropBytes(long position, long bytes) {
    if (propBytes.isEmpty()) {
      propBytes = new Long2LongOpenHashMap(2);
    }
    propBytes.put(position, propBytes.get(position) + bytes);
  }

  private void extend(long from, long to) {
    first = Math.min(first, from);
    last = Math.max(last, to);
  }
}
