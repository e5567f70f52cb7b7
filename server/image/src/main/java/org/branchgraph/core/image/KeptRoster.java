package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.runtime.Lane;
import org.jspecify.annotations.Nullable;

/**
 * The roster of one image, as its keeper gathers it and extends it to each new window. That of the
 * image's own stamp may be large, and is fetched once, in pages. What has changed since is small.
 */
final class KeptRoster {
  /** An entity whose props may have grown by more within one window is no longer listed. */
  private static final int GROWTH_BYTES_MAX = 1024;

  /** Measuring a large draft takes longer than adding to it. */
  private static final int MEASUREMENTS_PER_LIMIT = 16;

  private static final int MESSAGE_BYTES_MAX = 4 << 20;

  private final ImageMemory memory;
  private final long bytesMax;
  private final EntityRoster changes = new EntityRoster();

  /** Null once it has become too large. */
  private @Nullable EntityRoster draft;

  /** Empty until all of the layer has been gathered. */
  private List<List<EntityRoster.Slice>> pages = List.of();

  private long draftBytes;
  private long unmeasuredBytes;
  private boolean extended = true;
  private RosterMessage published = RosterMessage.getDefaultInstance();

  /** With a limit of 0 there is none. */
  KeptRoster(ImageMemory memory, long bytesMax) {
    this.memory = memory;
    this.bytesMax = bytesMax;
    draft = bytesMax == 0 ? null : new EntityRoster();
  }

  RosterMessage published() {
    return published;
  }

  RosterMessage page(int page) {
    return Invariants.present(draft, "a published roster").page(pages.get(page));
  }

  boolean isExtended() {
    return draft != null && extended;
  }

  boolean isGathering() {
    return draft != null && pages.isEmpty();
  }

  void gather(Extract extract) {
    if (draft != null && pages.isEmpty() && extract.hasRoster()) {
      draft.addAll(extract.getRoster());
      unmeasuredBytes += extract.getRoster().getSerializedSize();
      if (unmeasuredBytes > bytesMax / MEASUREMENTS_PER_LIMIT) {
        unmeasuredBytes = 0;
        draft = draft.heapBytes() > bytesMax ? null : draft;
      }
    }
  }

  /**
   * Takes what has been written of one entity on the way to a new window.
   *
   * @param complete these are all versions that the new stamps can show and the old ones cannot
   */
  void noteChange(Page written, boolean complete) {
    PageCursor first = PageCursor.of(written);
    if (draft != null
        && extended
        && first.part().isBody()
        && (!complete || first.part() == Part.HEADER || growth(written) > GROWTH_BYTES_MAX)) {
      changes.forget(SplitId.of(Keys.entity(first.key())), draft);
    }
  }

  /** A fork in between may see any version of each record, so the largest counts. */
  private static long growth(Page written) {
    Map<ByteString, Integer> largest = new HashMap<>();
    for (PageCursor record = PageCursor.of(written);
        record.valid() && record.part().isBody();
        record.next()) {
      largest.merge(record.key(), record.bytes(), Math::max);
    }
    return largest.values().stream().mapToLong(bytes -> bytes).sum();
  }

  /**
   * @param whole every part of the image is filled, so all of the layer has been gathered
   * @param paged all gateways know of pages
   */
  void publish(ImageLayoutOrBuilder image, boolean whole, boolean paged, Lane lane) {
    EntityRoster roster = draft;
    if (roster != null && whole && pages.isEmpty()) {
      pages = lane.offload(roster::paginate).await();
      draftBytes = roster.heapBytes();
      // One that spares few reads is not worth a share of the cache.
      draft = draftBytes <= memory.rosterBytesReserved() || roster.listsMost() ? roster : null;
    }
    if (roster == null || draft == null || pages.isEmpty() || !extended) {
      return;
    }
    int widenings = image.getWindowsCount() - 1;
    RosterMessage.Builder next = changes.toMessage();
    long bytes = draftBytes + next.build().getSerializedSize();
    if (paged) {
      next.setPages(pages.size()).setImage(image.getImage()).setImageStamp(image.getStamp());
    } else if (bytes <= Math.min(memory.rosterBytesReserved(), MESSAGE_BYTES_MAX)) {
      EntityRoster both = new EntityRoster();
      both.addAll(next.build());
      both.addAll(roster.toMessage().build());
      next = both.toMessage();
    } else {
      return;
    }
    extended = bytes <= bytesMax && next.build().getSerializedSize() <= MESSAGE_BYTES_MAX;
    if (extended) {
      published =
          next.setHeapBytes(bytes)
              .setStamps(image.getWindows(widenings))
              .setBodyBytesMax(EntityRoster.BODY_BYTES_MAX + widenings * GROWTH_BYTES_MAX)
              .build();
    }
  }
}
