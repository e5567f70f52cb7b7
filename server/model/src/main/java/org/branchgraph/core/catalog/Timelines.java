package org.branchgraph.core.catalog;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.branchgraph.api.Timeline;
import org.branchgraph.core.log.Epochs;

/**
 * The timelines that this cluster has passed through, oldest first.
 *
 * <p>A cluster can go back in time when it starts after a full stop, since its folders may be a
 * copy, and when it is revived. It cannot tell whether it did, so it draws a new timeline each
 * time. If Monday's folders are started on Tuesday and again on Friday, those are two timelines
 * with one parent, and each records where it left that parent.
 *
 * <p>An instance is a working copy for one catalog update.
 */
public final class Timelines {
  /** Of those in which something was sent. Partners' snapshots name only these. */
  public static final int KEPT = 1024;

  /** Older ones in which nothing was sent are folded into their successors. */
  private static final int UNSENT_KEPT = 32;

  private static final Table<OwnTimelines> TABLE = new Table<>("timelines", OwnTimelines.parser());

  private final CatalogView catalog;
  private final OwnTimelines stored;
  private final OwnTimelines.Builder next;
  private final List<Timeline> list;

  public Timelines(CatalogView catalog) {
    this.catalog = catalog;
    OwnTimelines row = catalog.get(TABLE, "");
    stored = row == null ? OwnTimelines.getDefaultInstance() : row;
    next = stored.toBuilder();
    list = new ArrayList<>(stored.getTimelinesList());
  }

  public List<Timeline> list() {
    return List.copyOf(list);
  }

  /** The present one's id; 0 before the first is drawn. */
  public long present() {
    return list.isEmpty() ? 0 : list.getLast().getId();
  }

  /** No snapshot with a later stamp was sent from this history. */
  public long sentUntil() {
    long last = list.isEmpty() ? lastSentWithoutTimelines() : list.getLast().getLastSent();
    return LostCommits.ranges(catalog).entrySet().stream()
        .filter(lost -> lost.getValue() >= last)
        .mapToLong(Map.Entry::getKey)
        .reduce(last, Math::min);
  }

  /** Release 0.2.0 left no trace of a sync but its pins. */
  private long lastSentWithoutTimelines() {
    return catalog.rows(Table.PINS, "").entrySet().stream()
        .filter(row -> Pins.partnerOf(row.getKey()) != null)
        .map(Map.Entry::getValue)
        .filter(pin -> catalog.branch(pin.getBranch()) instanceof Branch own && !own.getMirror())
        .mapToLong(Pin::getStamp)
        .reduce(LostCommits.lastSent(catalog), Math::max);
  }

  /** The timeline by which a snapshot of this history is sent: the first that vouches for it. */
  public long nameOf(long stamp) {
    long name = present();
    for (int i = list.size() - 1; i > 0 && stamp <= list.get(i).getSentUntil(); i--) {
      name = hasSent(list.get(i - 1)) ? list.get(i - 1).getId() : name;
    }
    return name;
  }

  /** Draws a new timeline if the clock's era has changed, or there has been a revival. */
  public Timelines enter(long era, long now, RandomGenerator random) {
    boolean revived = !list.isEmpty() && wasRevived();
    if (era == 0 || (!list.isEmpty() && era == list.getLast().getEra() && !revived)) {
      return this;
    }
    long sent = sentUntil();
    long inherited = list.isEmpty() ? 0 : list.getLast().getPartedAt();
    list.add(
        Timeline.newBuilder()
            .setId(random.nextLong() | 1)
            .setParent(present())
            .setEra(era)
            .setSentUntil(sent)
            .setLastSent(sent)
            .setRevived(revived)
            // The shards that a revival leaves alone commit right through it.
            .setPartedAt(revived ? now : inherited)
            .build());
    next.setVersion(catalog.version()).setRevivals(Figure.REVIVALS.in(catalog));
    shorten();
    return this;
  }

  private boolean wasRevived() {
    return Figure.REVIVALS.in(catalog) != next.getRevivals()
        || Epochs.isOfLater(catalog.version(), next.getVersion())
        || sentUntil() < list.getLast().getLastSent();
  }

  /**
   * Notes the last commit that a shard had when it entered the present era. All timelines since its
   * own have inherited it. One from an era that was too short to be recorded proves nothing, unless
   * that was before the first timeline.
   */
  public void inherit(long stamp, long madeInEra) {
    int maker = Lists.transform(list, Timeline::getEra).lastIndexOf(madeInEra);
    boolean beforeFirst =
        !list.isEmpty() && list.getFirst().getParent() == 0 && stamp < list.getFirst().getEra();
    for (int i = maker + 1; i < list.size() && (maker >= 0 || beforeFirst); i++) {
      if (stamp > list.get(i).getPartedAt()) {
        list.set(i, list.get(i).toBuilder().setPartedAt(stamp).build());
      }
    }
  }

  public void noteSent(long stamp) {
    if (!list.isEmpty() && stamp > list.getLast().getLastSent()) {
      list.add(list.removeLast().toBuilder().setLastSent(stamp).build());
    }
  }

  public boolean isChanged() {
    return !list.equals(stored.getTimelinesList());
  }

  /** Whether the view still has what this copy was made from. */
  public boolean isCurrentIn(CatalogView view) {
    return new Timelines(view).stored.equals(stored)
        && Figure.REVIVALS.in(view) == Figure.REVIVALS.in(catalog);
  }

  /** The update then rests on the list, so it runs again if another has changed that. */
  public void store(Catalog.Update update) {
    update.get(TABLE, "");
    update.put(TABLE, "", next.clearTimelines().addAllTimelines(list).build());
  }

  /** A folded timeline's commits pass for its successor's, which can only refuse more merges. */
  private void shorten() {
    int oldest = list.size() - UNSENT_KEPT - 1;
    if (oldest >= 0 && !hasSent(list.get(oldest))) {
      Timeline folded = list.remove(oldest);
      Timeline heir = list.get(oldest);
      list.set(
          oldest,
          heir.toBuilder()
              .setParent(folded.getParent())
              .setPartedAt(folded.getPartedAt())
              .setRevived(folded.getRevived() || heir.getRevived())
              .build());
    }
    if (list.size() > KEPT) {
      list.removeFirst();
    }
  }

  private static boolean hasSent(Timeline timeline) {
    return timeline.getLastSent() > timeline.getSentUntil();
  }
}
