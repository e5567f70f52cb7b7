package org.branchgraph.core.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.branchgraph.api.Timeline;
import org.branchgraph.api.Timeline.Rollback;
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
  public static final int UNSENT_KEPT = 32;

  /** Runs carry the list, so a larger cluster's start has only its digest. */
  private static final int SHARDS_LISTED = 64;

  private static final CatalogTable<OwnTimelines> TABLE =
      new CatalogTable<>("timelines", OwnTimelines.parser());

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
    return catalog.rows(CatalogTable.PINS, "").entrySet().stream()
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
      Timeline earlier = list.get(i - 1);
      if (isLostIn(earlier.getRollback(), stamp)) {
        break;
      }
      name = hasSent(earlier) ? earlier.getId() : name;
    }
    return name;
  }

  /** Draws a new timeline if the clock's era has changed, or there has been a revival. */
  public Timelines enter(long era, long now, RandomGenerator random) {
    boolean revived = !list.isEmpty() && wasRevived();
    if (era == 0 || (!list.isEmpty() && era == list.getLast().getEra() && !revived)) {
      return this;
    }
    long inherited = list.isEmpty() ? 0 : list.getLast().getPartedAt();
    // The shards that a revival leaves alone commit right through it.
    draw(
        Timeline.newBuilder()
            .setEra(era)
            .setRevived(revived)
            .setPartedAt(revived ? now : inherited),
        random);
    return this;
  }

  /** Records that a timeline ran twice, and leaves it, so that no later snapshot has its name. */
  public void noteRollback(long id, Rollback rollback, RandomGenerator random) {
    list.replaceAll(each -> each.getId() == id ? withRollback(each, rollback) : each);
    if (id == present()) {
      long era = list.getLast().getEra();
      draw(Timeline.newBuilder().setEra(era).setPartedAt(rollback.getAfter()), random);
    }
  }

  /** Several partners may each show a part of the lost run. */
  public static Timeline withRollback(Timeline timeline, Rollback told) {
    Rollback known = timeline.hasRollback() ? timeline.getRollback() : told;
    Rollback both =
        Rollback.newBuilder()
            .setAfter(Math.min(known.getAfter(), told.getAfter()))
            .setUntil(Math.max(known.getUntil(), told.getUntil()))
            .addAllKept(
                Sets.union(new TreeSet<>(known.getKeptList()), new TreeSet<>(told.getKeptList())))
            .build();
    return timeline.toBuilder().setRollback(both).build();
  }

  public static boolean isLostIn(Rollback rollback, long stamp) {
    return rollback.getAfter() < stamp
        && stamp <= rollback.getUntil()
        && !rollback.getKeptList().contains(stamp);
  }

  private void draw(Timeline.Builder timeline, RandomGenerator random) {
    long sent = sentUntil();
    timeline.setId(random.nextLong() | 1).setParent(present());
    list.add(timeline.setSentUntil(sent).setLastSent(sent).build());
    next.setVersion(catalog.version()).setRevivals(CatalogScalar.REVIVALS.in(catalog));
    shorten();
  }

  private boolean wasRevived() {
    return CatalogScalar.REVIVALS.in(catalog) != next.getRevivals()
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

  /**
   * Notes with what the timelines began, given every shard's last commit from before the present
   * era, and its last of all. A revival stops only some shards, so it may be credited with more
   * than it had, which can only refuse a merge.
   */
  public void noteStarts(Map<Integer, Long> inherited, Map<Integer, Long> latest) {
    long lastInherited = inherited.values().stream().reduce(0L, Math::max);
    for (int i = Math.max(0, list.size() - UNSENT_KEPT); i < list.size(); i++) {
      Timeline each = list.get(i);
      boolean beganEra = i == 0 || list.get(i - 1).getEra() != each.getEra();
      boolean known = each.getRevived() || (beganEra && lastInherited <= each.getPartedAt());
      if (known && !each.hasStart()) {
        list.set(
            i, each.toBuilder().setStart(start(each.getRevived() ? latest : inherited)).build());
      }
    }
  }

  private static Timeline.Start start(Map<Integer, Long> lastCommits) {
    Map<Integer, Long> byShard = Maps.filterValues(lastCommits, stamp -> stamp != 0);
    Hasher digest = Hashing.farmHashFingerprint64().newHasher();
    // Both halves of a split have the stamp.
    new TreeSet<>(byShard.values()).forEach(digest::putLong);
    return Timeline.Start.newBuilder()
        .setDigest(digest.hash().asLong())
        .putAllLastCommits(byShard.size() <= SHARDS_LISTED ? byShard : Map.of())
        .build();
  }

  public static Timeline withoutShards(Timeline timeline) {
    return timeline.getStart().getLastCommitsCount() == 0
        ? timeline
        : timeline.toBuilder().setStart(timeline.getStart().toBuilder().clearLastCommits()).build();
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
    Timelines present = new Timelines(view);
    // The first timeline also rests on what an earlier release has sent.
    return present.stored.equals(stored)
        && present.sentUntil() == new Timelines(catalog).sentUntil()
        && CatalogScalar.REVIVALS.in(view) == CatalogScalar.REVIVALS.in(catalog);
  }

  /** The update then rests on the list, so it runs again if another has changed that. */
  public void store(Catalog.Update update) {
    update.get(TABLE, "");
    update.put(TABLE, "", next.clearTimelines().addAllTimelines(list).build());
  }

  /** A folded timeline's commits pass for its successor's, which can only refuse more merges. */
  private void shorten() {
    int oldest = list.size() - UNSENT_KEPT - 1;
    if (oldest >= 0 && !hasSent(list.get(oldest)) && !list.get(oldest).hasRollback()) {
      Timeline folded = list.remove(oldest);
      Timeline.Builder heir = list.get(oldest).toBuilder().clearStart();
      if (folded.hasStart()) {
        heir.setStart(folded.getStart());
      }
      heir.setParent(folded.getParent())
          .setPartedAt(folded.getPartedAt())
          .setRevived(folded.getRevived() || heir.getRevived());
      list.set(oldest, heir.build());
    } else if (oldest >= 0) {
      list.set(oldest, withoutShards(list.get(oldest)));
    }
    if (list.size() > KEPT) {
      list.removeFirst();
    }
  }

  public static boolean hasSent(Timeline timeline) {
    return timeline.getLastSent() > timeline.getSentUntil();
  }
}
