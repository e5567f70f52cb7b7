package org.branchgraph.core.image;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.core.graph.Keys;
import org.branchgraph.core.graph.Page;
import org.branchgraph.core.graph.PageCursor;
import org.branchgraph.core.graph.Part;
import org.jspecify.annotations.Nullable;

/** The roster of one image, as its keeper gathers it and extends it to each new window. */
final class KeptRoster {
  /** An entity whose props may have grown by more within one window is no longer listed. */
  private static final int GROWTH_BYTES_MAX = 1024;

  /** While it is gathered, ranges still have their gaps, and take so many times the room. */
  private static final int DRAFT_GROWTH = 8;

  private static final int MESSAGE_BYTES_MAX = 4 << 20;

  private final long bytesMax;

  /** Null once it has become too large. */
  private @Nullable EntityRoster draft;

  private boolean gathered;
  private RosterMessage published = RosterMessage.getDefaultInstance();

  /** With a limit of 0 there is none. */
  KeptRoster(long bytesMax) {
    this.bytesMax = bytesMax;
    draft = bytesMax == 0 ? null : new EntityRoster();
  }

  RosterMessage published() {
    return published;
  }

  boolean isExtended() {
    return draft != null;
  }

  boolean isGathering() {
    return draft != null && !gathered;
  }

  void gather(Extract extract) {
    if (draft != null && extract.hasRoster()) {
      draft.addAll(extract.getRoster());
      draft = draft.heapBytes() > DRAFT_GROWTH * bytesMax ? null : draft;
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
        && first.part().isBody()
        && (!complete || first.part() == Part.HEADER || growth(written) > GROWTH_BYTES_MAX)) {
      draft.forget(SplitId.of(Keys.entity(first.key())));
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
   */
  void publish(ImageLayoutOrBuilder image, boolean whole) {
    gathered |= whole;
    if (draft != null && gathered) {
      int widenings = image.getWindowsCount() - 1;
      RosterMessage next =
          draft
              .toMessage()
              .setStamps(image.getWindows(widenings))
              .setBodyBytesMax(EntityRoster.BODY_BYTES_MAX + widenings * GROWTH_BYTES_MAX)
              .build();
      if (next.getSerializedSize() <= Math.min(bytesMax, MESSAGE_BYTES_MAX)) {
        published = next;
      } else {
        draft = null;
      }
    }
  }
}
