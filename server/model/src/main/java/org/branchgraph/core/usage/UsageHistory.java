package org.branchgraph.core.usage;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOError;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.branchgraph.api.Activity;
import org.branchgraph.api.UsageReport;
import org.branchgraph.api.UsageRequest;
import org.branchgraph.api.UserUsage;
import org.branchgraph.core.runtime.Lane;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * One lane's usage over the last week. Neighbouring periods are joined as they age, so about a
 * hundred cover it.
 */
final class UsageHistory {
  private static final long KEPT_MILLIS = Duration.ofDays(7).toMillis();
  private static final long SAVE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int AGE_PER_LENGTH = 9;
  private static final char PERIODS = 'U';

  private final Lane lane;
  private final LongSupplier unixMillis;
  private final long startedNanos;

  /** Oldest first. */
  private final List<UsagePeriod> periods = new ArrayList<>();

  private final Set<UsagePeriod> saved = Sets.newIdentityHashSet();
  private @Nullable Store store;
  private int laneNumber;
  private long closedNanos;
  private long savedNanos;

  UsageHistory(Lane lane, LongSupplier unixMillis) {
    this.lane = lane;
    this.unixMillis = unixMillis;
    startedNanos = lane.nanos();
    closedNanos = startedNanos;
    savedNanos = startedNanos;
  }

  /** A node that starts with fewer lanes shares the former ones' periods among them. */
  void keepIn(Store store, int laneNumber, int lanes) {
    this.store = store;
    this.laneNumber = laneNumber;
    store.forEachValue(
        KeyRange.ofKind(KeyRange.NODE_GROUP, PERIODS), stored -> periods.add(parse(stored)));
    periods.removeIf(period -> period.getLane() % lanes != laneNumber);
    periods.sort(Comparator.comparingLong(UsagePeriod::getFromUnixMillis));
    saved.addAll(periods);
  }

  private static UsagePeriod parse(byte[] stored) {
    try {
      return UsagePeriod.parseFrom(stored);
    } catch (InvalidProtocolBufferException e) {
      throw new IOError(e);
    }
  }

  Activity lasting(Activity.Builder activity, long nanos) {
    return activity
        .setSeconds(nanos / 1e9)
        .setBeganUnixMillis(unixMillis.getAsLong() - nanos / 1_000_000)
        .build();
  }

  void closePeriod(List<UserUsage> users, List<Activity> slow) {
    long lengthMillis = (lane.nanos() - closedNanos) / 1_000_000;
    closedNanos = lane.nanos();
    // A node that has served nobody yet may not know the cluster's time either.
    if (!users.isEmpty() || !slow.isEmpty()) {
      long now = unixMillis.getAsLong();
      UsageReport usage = UsageReport.newBuilder().addAllUsers(users).addAllSlowest(slow).build();
      periods.add(
          UsagePeriod.newBuilder()
              .setLane(laneNumber)
              .setFromUnixMillis(now - lengthMillis)
              .setToUnixMillis(now)
              .setUsage(UsageReports.period(List.of(usage)))
              .build());
      age(now);
    }
    if (closedNanos - savedNanos >= SAVE_NANOS) {
      save();
    }
  }

  private void age(long now) {
    periods.removeIf(period -> now - period.getToUnixMillis() > KEPT_MILLIS);
    for (int i = periods.size() - 1; i > 0; i--) {
      UsagePeriod older = periods.get(i - 1);
      UsagePeriod newer = periods.get(i);
      long from = Math.min(older.getFromUnixMillis(), newer.getFromUnixMillis());
      long to = Math.max(older.getToUnixMillis(), newer.getToUnixMillis());
      if (to - from <= Math.abs(now - from) / AGE_PER_LENGTH) {
        UsageReport both = UsageReports.period(List.of(older.getUsage(), newer.getUsage()));
        periods.set(
            i - 1,
            older.toBuilder().setFromUnixMillis(from).setToUnixMillis(to).setUsage(both).build());
        periods.remove(i);
      }
    }
  }

  /** Writes only the periods that have changed. They reach the disk with the store's next flush. */
  void save() {
    savedNanos = lane.nanos();
    Set<UsagePeriod> current = Sets.newIdentityHashSet();
    current.addAll(periods);
    if (store == null || current.equals(saved)) {
      return;
    }
    Batch batch = new Batch();
    Sets.difference(saved, current).stream()
        .sorted(Comparator.comparingLong(UsagePeriod::getFromUnixMillis))
        .forEach(gone -> batch.delete(Column.META, keyOf(gone)));
    periods.stream()
        .filter(period -> !saved.contains(period))
        .forEach(fresh -> batch.put(Column.META, keyOf(fresh), fresh.toByteArray()));
    store.write(batch);
    saved.clear();
    saved.addAll(periods);
  }

  private static byte[] keyOf(UsagePeriod period) {
    ByteBuffer rest = ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES).putInt(period.getLane());
    rest.putLong(period.getFromUnixMillis()).putLong(period.getToUnixMillis());
    return KeyRange.metaKey(KeyRange.NODE_GROUP, PERIODS, rest.array());
  }

  boolean hasRunFor(long millis) {
    return (lane.nanos() - startedNanos) / 1_000_000 >= millis;
  }

  /** Any thread may then add up the periods that reach into the time asked for. */
  Supplier<UsageReport> sum(UsageRequest asked) {
    long now = unixMillis.getAsLong();
    List<UsageReport> last =
        periods.stream()
            .filter(period -> now - period.getToUnixMillis() < asked.getMillis())
            .map(UsagePeriod::getUsage)
            .toList();
    Predicate<Activity> wanted =
        request ->
            (asked.getUser().isEmpty() || asked.getUser().equals(request.getUser()))
                && (asked.getOperation().isEmpty()
                    || Ascii.equalsIgnoreCase(asked.getOperation(), request.getOperation()))
                && (asked.getUntilMillis() == 0
                    || now - request.getBeganUnixMillis() >= asked.getUntilMillis())
                && now - request.getBeganUnixMillis() - request.getSeconds() * 1000
                    < asked.getMillis();
    return () -> UsageReports.sum(last, wanted);
  }
}
