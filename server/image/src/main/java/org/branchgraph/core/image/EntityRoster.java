package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.view.LayerImages;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Which entities a layer has, in so few bytes that every gateway can keep it. Most edits need to
 * know no more than that of what they inherit.
 *
 * <p>Ids such as {@code reach/1} to {@code reach/900000} are listed as ranges of numbers, and where
 * those have many gaps, with a bit for each number. Of any other entity, and of a large one, it has
 * only the hash, and then says that it does not know. So both "exists" and "does not exist" are
 * exact.
 */
final class EntityRoster {
  /** Of the header and props of an entity that is listed, at the image's stamp. */
  static final int BODY_BYTES_MAX = 16 << 10;

  /** Fewer ids of one scan take less room as hashes. */
  private static final int SERIES_MIN = 8;

  /** A slice of so many numbers takes at most a page. */
  private static final long SLICE_NUMBERS = 1 << 23;

  private static final long PAGE_BYTES = SLICE_NUMBERS / Byte.SIZE;

  /** For its key, its entry and its bitmap's objects. */
  private static final int SERIES_BYTES = 128;

  /**
   * Part of one set.
   *
   * @param series null for the unknown hashes
   */
  record Slice(@Nullable SplitId series, long from, long to) {}

  /** By stem, and the high half of the number. */
  private final Map<SplitId, RoaringBitmap> series = new LinkedHashMap<>();

  /** Of the same series, the ids of which it knows nothing. They take less room than hashes. */
  private final Map<SplitId, RoaringBitmap> changed = new HashMap<>();

  private final RoaringBitmap unknownHashes = new RoaringBitmap();

  /** As {@link LayerImages#bodyBytes}, given the bound for listed entities. */
  int bodyBytes(String id, long hash, int bytesMax) {
    if (unknownHashes.contains((int) hash)) {
      return LayerImages.UNKNOWN;
    }
    SplitId split = SplitId.of(id);
    if (changed.get(seriesOf(split)) instanceof RoaringBitmap lows
        && lows.contains((int) split.number())) {
      return LayerImages.UNKNOWN;
    }
    return series.get(seriesOf(split)) instanceof RoaringBitmap lows
            && lows.contains((int) split.number())
        ? bytesMax
        : LayerImages.ABSENT;
  }

  /** Takes all of one entity's live records. */
  void add(Page entity) {
    PageCursor first = PageCursor.of(entity);
    if (first.part() == Part.HEADER && bytesOfBody(entity) <= BODY_BYTES_MAX) {
      SplitId id = SplitId.of(Keys.entity(first.key()));
      series.computeIfAbsent(seriesOf(id), unused -> new RoaringBitmap()).add((int) id.number());
    } else {
      forget(first.hash());
    }
  }

  private static int bytesOfBody(Page entity) {
    int bytes = 0;
    for (PageCursor record = PageCursor.of(entity);
        record.valid() && record.part().isBody();
        record.next()) {
      bytes += record.bytes();
    }
    return bytes;
  }

  /** From now on it knows nothing of the entities with this hash. */
  void forget(long hash) {
    unknownHashes.add((int) hash);
  }

  /** For a roster of the changes to another. */
  void forget(SplitId id, EntityRoster original) {
    if (original.series.containsKey(seriesOf(id))) {
      series.computeIfAbsent(seriesOf(id), unused -> new RoaringBitmap());
      changed.computeIfAbsent(seriesOf(id), unused -> new RoaringBitmap()).add((int) id.number());
    } else {
      forget(id.hash());
    }
  }

  EntityRoster withoutShortSeries() {
    series.forEach(
        (start, lows) -> {
          if (lows.getCardinality() < SERIES_MIN) {
            for (int low : lows) {
              forget(
                  new SplitId(
                          start.stem(),
                          start.number() << Integer.SIZE | Integer.toUnsignedLong(low))
                      .hash());
            }
          }
        });
    series.values().removeIf(lows -> lows.getCardinality() < SERIES_MIN);
    return this;
  }

  void addAll(RosterMessage other) {
    unknownHashes.or(decode(other.getUnknownHashes()));
    for (RosterMessage.Series each : other.getSeriesList()) {
      SplitId start = new SplitId(each.getStem(), each.getHigh());
      series.computeIfAbsent(start, unused -> new RoaringBitmap()).or(decode(each.getLows()));
      if (!each.getChanged().isEmpty()) {
        changed.computeIfAbsent(start, unused -> new RoaringBitmap()).or(decode(each.getChanged()));
      }
    }
  }

  long heapBytes() {
    return unknownHashes.getLongSizeInBytes()
        + series.entrySet().stream()
            .mapToLong(each -> bytesOf(each.getKey()) + each.getValue().getLongSizeInBytes())
            .sum();
  }

  boolean listsMost() {
    return series.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum()
        > unknownHashes.getLongCardinality();
  }

  private static long bytesOf(@Nullable SplitId series) {
    return series == null ? 0 : SERIES_BYTES + series.stem().length();
  }

  /** Compresses it, and divides it into at least one {@link #page}. It must not change later. */
  List<List<Slice>> paginate() {
    Map<Slice, Long> sizes = new LinkedHashMap<>();
    slice(null, unknownHashes, sizes);
    series.forEach((start, lows) -> slice(start, lows, sizes));
    List<List<Slice>> pages = new ArrayList<>(List.of(new ArrayList<>()));
    long bytes = 0;
    for (Map.Entry<Slice, Long> slice : sizes.entrySet()) {
      if (bytes >= PAGE_BYTES) {
        pages.add(new ArrayList<>());
        bytes = 0;
      }
      pages.getLast().add(slice.getKey());
      bytes += slice.getValue();
    }
    return pages;
  }

  private static void slice(@Nullable SplitId series, RoaringBitmap set, Map<Slice, Long> sizes) {
    set.runOptimize();
    set.trim();
    for (ContainerPointer block = set.getContainerPointer();
        block.getContainer() != null;
        block.advance()) {
      long from = ((long) block.key() << Character.SIZE) / SLICE_NUMBERS * SLICE_NUMBERS;
      Slice slice = new Slice(series, from, from + SLICE_NUMBERS);
      sizes.put(
          slice,
          sizes.getOrDefault(slice, bytesOf(series))
              + Long.BYTES
              + block.getContainer().getSizeInBytes());
    }
  }

  RosterMessage page(List<Slice> slices) {
    EntityRoster page = new EntityRoster();
    for (Slice slice : slices) {
      SplitId start = slice.series();
      RoaringBitmap whole =
          start == null ? unknownHashes : Invariants.present(series.get(start), "a slice's series");
      (start == null
              ? page.unknownHashes
              : page.series.computeIfAbsent(start, _ -> new RoaringBitmap()))
          .or(whole.selectRange(slice.from(), slice.to()));
    }
    return page.toMessage().build();
  }

  RosterMessage.Builder toMessage() {
    RosterMessage.Builder message =
        RosterMessage.newBuilder().setUnknownHashes(encode(unknownHashes));
    series.forEach(
        (start, lows) ->
            message
                .addSeriesBuilder()
                .setStem(start.stem())
                .setHigh((int) start.number())
                .setLows(encode(lows))
                .setChanged(
                    changed.get(start) instanceof RoaringBitmap some
                        ? encode(some)
                        : ByteString.EMPTY));
    return message;
  }

  private static SplitId seriesOf(SplitId id) {
    return new SplitId(id.stem(), id.number() >>> Integer.SIZE);
  }

  private static ByteString encode(RoaringBitmap set) {
    set.runOptimize();
    ByteBuffer bytes = ByteBuffer.allocate(set.serializedSizeInBytes());
    set.serialize(bytes);
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  private static RoaringBitmap decode(ByteString bytes) {
    RoaringBitmap set = new RoaringBitmap();
    try {
      set.deserialize(bytes.asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return set;
  }
}
