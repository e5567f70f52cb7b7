package org.branchgraph.core.sync.lineage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.api.ClusterHistory;
import org.branchgraph.api.Run;
import org.branchgraph.api.Timeline;
import org.branchgraph.core.catalog.Timelines;

/**
 * What is known of one cluster's {@link Timelines}, from all of its histories. They form a tree,
 * whose root, 0, stands for the releases that had none. Where a link is missing, two timelines
 * count as sharing nothing.
 */
final class TimelineTree {
  /** Beyond those that a run's stamps need, so that older snapshots can be placed too. */
  static final int EARLIER_IN_RUNS = 64;

  /** As many timelines as a cluster itself keeps whole, with one that others were folded into. */
  private static final int SHARD_LISTS = Timelines.UNSENT_KEPT + 1;

  /** The timelines below the last that two have in common, on the way to each, newest first. */
  private record Fork(long common, List<Timeline> one, List<Timeline> other) {}

  private final long cluster;
  private final Map<Long, Timeline> timelines = new LinkedHashMap<>();
  private final TreeMap<Long, Long> lostPlans = new TreeMap<>();
  private final TreeMap<Long, Long> lostStamps = new TreeMap<>();

  TimelineTree(long cluster) {
    this.cluster = cluster;
  }

  /** As the run's source has it. */
  static TimelineTree toldBy(Run run, long cluster) {
    TimelineTree told = new TimelineTree(cluster);
    run.getHistoriesList().stream().filter(each -> each.getCluster() == cluster).forEach(told::add);
    if (cluster == run.getBranch().getCluster()) {
      told.add(ClusterHistory.newBuilder().putAllLostPlans(run.getGivenUpMap()).build());
    }
    return told;
  }

  TimelineTree add(ClusterHistory told) {
    told.getTimelinesList().forEach(each -> timelines.merge(each.getId(), each, this::fuller));
    told.getLostPlansMap().forEach((from, to) -> lostPlans.merge(from, to, Math::max));
    told.getLostStampsMap().forEach((from, to) -> lostStamps.merge(from, to, Math::max));
    return this;
  }

  /** A timeline's stamps only rise, until its parent is folded into it. */
  private Timeline fuller(Timeline known, Timeline told) {
    boolean linked = known.getParent() == 0 || timelines.containsKey(known.getParent());
    Timeline.Builder fuller = (linked ? known : told).toBuilder();
    if (known.getParent() == told.getParent()) {
      fuller.setPartedAt(Math.max(known.getPartedAt(), told.getPartedAt()));
      if (told.hasStart() && known.getStart().getLastCommitsCount() == 0) {
        fuller.setStart(told.getStart());
      }
    }
    Timeline both = fuller.setLastSent(Math.max(known.getLastSent(), told.getLastSent())).build();
    for (Timeline each : List.of(known, told)) {
      both = each.hasRollback() ? Timelines.withRollback(both, each.getRollback()) : both;
    }
    return both;
  }

  /** The default instance if it is not known. */
  Timeline get(long id) {
    return timelines.getOrDefault(id, Timeline.getDefaultInstance());
  }

  /** Whether its timeline ran twice, and it is of the run that was lost. */
  boolean wasRolledBack(TimelineStamp mark) {
    return Timelines.isLostIn(get(mark.timeline()).getRollback(), mark.stamp());
  }

  /** The timeline that sent last; 0 if none is known. */
  long newest() {
    return timelines.isEmpty() ? 0 : oldestFirst().getLast().getId();
  }

  private List<Timeline> oldestFirst() {
    return timelines.values().stream()
        .sorted(Comparator.comparingLong(Timeline::getLastSent))
        .toList();
  }

  /** Whether the history that ends in the timeline has the same graph at the mark's stamp. */
  boolean includes(long timeline, TimelineStamp mark) {
    return mark.stamp() <= sameUntil(timeline, mark.timeline())
        && !wasRolledBack(mark)
        && (mark.timeline() != 0 || !wasGivenUp(mark));
  }

  private boolean wasGivenUp(TimelineStamp old) {
    return covers(lostStamps, old) || (old.plannedAt() != 0 && covers(lostPlans, old));
  }

  /** Whether one range has both the stamp and that of its plan. */
  static boolean covers(Map<Long, Long> ranges, TimelineStamp old) {
    long last = Math.max(old.stamp(), old.plannedAt());
    return ranges.entrySet().stream()
        .anyMatch(range -> range.getKey() < old.stamp() && last <= range.getValue());
  }

  private long sameUntil(long one, long other) {
    Fork fork = fork(one, other);
    return Math.min(sentUntil(fork.one()), sentUntil(fork.other()));
  }

  private static long sentUntil(List<Timeline> path) {
    return path.stream().mapToLong(Timeline::getSentUntil).reduce(Long.MAX_VALUE, Math::min);
  }

  /**
   * The stamp up to which the holder's history has every commit of the giver's. Where their starts
   * cannot be compared, that is no later than what had been sent when the holder's began.
   */
  long holdsUntil(long holder, long giver) {
    Fork fork = fork(holder, giver);
    Timeline common = get(fork.common());
    long until = common.hasRollback() ? common.getRollback().getAfter() : Long.MAX_VALUE;
    Timeline rival = fork.other().isEmpty() ? null : fork.other().getLast();
    for (Timeline each : fork.one()) {
      until = Math.min(until, each.getRevived() ? each.getSentUntil() : each.getPartedAt());
      if (rival != null && startAlike(each, rival)) {
        continue;
      } else if (rival != null && listsShards(each) && listsShards(rival)) {
        until = Math.min(until, firstShortfall(each, rival));
      } else if (each.equals(fork.one().getLast())) {
        until = Math.min(until, each.getSentUntil());
      }
    }
    return rival == null ? until : Math.min(until, rival.getPartedAt());
  }

  /** Whether both histories had a start from the very same commits, as after a cold copy. */
  boolean startedAlike(long holder, long giver) {
    Fork fork = fork(holder, giver);
    return !fork.other().isEmpty()
        && fork.one().stream().anyMatch(each -> startAlike(each, fork.other().getLast()));
  }

  private static boolean listsShards(Timeline timeline) {
    return timeline.getStart().getLastCommitsCount() > 0;
  }

  private static boolean startAlike(Timeline holder, Timeline rival) {
    return holder.hasStart() && holder.getStart().getDigest() == rival.getStart().getDigest();
  }

  /** The earliest stamp at which one of the holder's shards stopped short of the rival's. */
  private static long firstShortfall(Timeline holder, Timeline rival) {
    long until = Long.MAX_VALUE;
    for (Map.Entry<Integer, Long> shard : rival.getStart().getLastCommitsMap().entrySet()) {
      long held = holder.getStart().getLastCommitsOrDefault(shard.getKey(), 0);
      if (held < shard.getValue()) {
        until = Math.min(until, held);
      }
    }
    return until;
  }

  private Fork fork(long one, long other) {
    List<Timeline> first = path(one);
    Map<Long, Integer> depths = new HashMap<>(Map.of(one, 0));
    for (int i = 0; i < first.size(); i++) {
      depths.put(first.get(i).getParent(), i + 1);
    }
    List<Timeline> second = path(other);
    for (int i = 0; i <= second.size(); i++) {
      long common = i == 0 ? other : second.get(i - 1).getParent();
      if (depths.get(common) instanceof Integer depth) {
        Fork fork = new Fork(common, first.subList(0, depth), second.subList(0, i));
        if (common != 0 || areOfOneUpgrade(fork)) {
          return fork;
        }
      }
    }
    List<Timeline> unknown = List.of(Timeline.getDefaultInstance());
    return new Fork(0, unknown, unknown);
  }

  /** Folders of an earlier release may have parted before, unless they end in the same commit. */
  private static boolean areOfOneUpgrade(Fork fork) {
    return fork.one().isEmpty()
        || fork.other().isEmpty()
        || fork.one().getLast().getPartedAt() == fork.other().getLast().getPartedAt();
  }

  /** The timeline and its known ancestors. A partner may have told of a cycle. */
  private List<Timeline> path(long id) {
    List<Timeline> path = new ArrayList<>();
    for (Timeline each = timelines.get(id);
        each != null && path.size() < timelines.size();
        each = timelines.get(each.getParent())) {
      path.add(each);
    }
    return path;
  }

  /** All that is worth keeping. */
  ClusterHistory.Builder message() {
    return since(Long.MAX_VALUE, Timelines.KEPT, Timelines.KEPT);
  }

  /** What places the snapshots from the stamp on, and so many earlier timelines. */
  ClusterHistory.Builder since(long stamp, int earlier) {
    return since(stamp, earlier, earlier == 0 ? 0 : EARLIER_IN_RUNS);
  }

  private ClusterHistory.Builder since(long stamp, int earlier, int earlierRanges) {
    List<Timeline> all = oldestFirst();
    int before = (int) all.stream().filter(each -> each.getLastSent() < stamp).count();
    List<Timeline> listed = new ArrayList<>();
    for (int i = Math.max(0, before - earlier); i < all.size(); i++) {
      Timeline each = all.get(i);
      // Whoever needs no earlier ones has the snapshot at the stamp, and got its timeline with it.
      boolean known = earlier == 0 && each.getSentUntil() < stamp;
      listed.add(known || i < all.size() - SHARD_LISTS ? Timelines.withoutShards(each) : each);
    }
    return ClusterHistory.newBuilder()
        .setCluster(cluster)
        .addAllTimelines(listed)
        .putAllLostPlans(since(lostPlans, stamp, earlierRanges))
        .putAllLostStamps(since(lostStamps, stamp, earlierRanges));
  }

  private static Map<Long, Long> since(TreeMap<Long, Long> ranges, long stamp, int earlier) {
    Map<Long, Long> kept = new TreeMap<>();
    int room = earlier;
    for (Map.Entry<Long, Long> range : ranges.descendingMap().entrySet()) {
      if (range.getValue() >= stamp || room-- > 0) {
        kept.put(range.getKey(), range.getValue());
      }
    }
    return kept;
  }
}
