package org.branchgraph.core.cluster;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.branchgraph.core.catalog.Delta;
import org.branchgraph.core.cluster.recovery.RevivalDoubt;
import org.branchgraph.core.net.Protos;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.KeyRange;
import org.branchgraph.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * What a node stores about itself, beside its copy of the catalog (which uses lower-case kinds).
 */
public final class NodeState {
  private static final byte[] DISK = key('D');
  private static final byte[] CHARTER = key('C');
  private static final byte[] TIME = key('T');
  private static final byte[] LEASE_START = key('L');
  private static final byte[] LEASE_LAPSE = key('E');
  private static final byte[] REVIVAL_DOUBT = key('Q');
  private static final char TENANCIES = 'R';
  private static final char VACANCIES = 'V';

  private final Store store;

  public NodeState(Store store) {
    this.store = store;
  }

  /** The store's identity, which is drawn and made durable on first use. */
  long disk(RandomGenerator random) {
    if (number(DISK) == 0) {
      put(DISK, Longs.toByteArray(random.nextLong() | 1));
      store.flush();
    }
    return number(DISK);
  }

  @Nullable Delta charter() {
    byte[] stored = store.get(Column.META, CHARTER);
    return stored == null ? null : Protos.parse(Delta.parser(), stored);
  }

  void setCharter(Delta charter) {
    put(CHARTER, charter.toByteArray());
  }

  /** A time that the cluster's clock has shown; 0 if none. */
  public long time() {
    return number(TIME);
  }

  public void setTime(long stamp) {
    put(TIME, Longs.toByteArray(stamp));
  }

  public void setTimeDurably(long stamp) {
    setTime(stamp);
    store.flush();
  }

  /** When, by the cluster's clock, a {@link CommitLease} of this node began; 0 if unknown. */
  long leaseStart() {
    return number(LEASE_START);
  }

  void setLeaseStart(long stamp) {
    put(LEASE_START, Longs.toByteArray(stamp));
  }

  /** The stamp at which a lease ran out, if none has followed; else 0. */
  long leaseLapse() {
    return number(LEASE_LAPSE);
  }

  void setLeaseLapse(long stamp) {
    put(LEASE_LAPSE, Longs.toByteArray(stamp));
  }

  public RevivalDoubt revivalDoubt() {
    byte[] stored = store.get(Column.META, REVIVAL_DOUBT);
    return Protos.parse(RevivalDoubt.parser(), stored == null ? new byte[0] : stored);
  }

  public void setRevivalDoubt(RevivalDoubt doubt) {
    put(REVIVAL_DOUBT, doubt.toByteArray());
  }

  public List<Tenancy> tenancies() {
    List<Tenancy> all = new ArrayList<>();
    store.forEachValue(
        KeyRange.ofKind(KeyRange.NODE_GROUP, TENANCIES),
        value -> all.add(Protos.parse(Tenancy.parser(), value)));
    return all;
  }

  public static byte[] tenancyKey(int group) {
    return key(TENANCIES, Ints.toByteArray(group));
  }

  public List<Vacancy> vacancies() {
    List<Vacancy> all = new ArrayList<>();
    store.forEachValue(
        KeyRange.ofKind(KeyRange.NODE_GROUP, VACANCIES),
        value -> all.add(Protos.parse(Vacancy.parser(), value)));
    return all;
  }

  public static void put(Vacancy vacancy, Batch batch) {
    batch.put(Column.META, keyOf(vacancy), vacancy.toByteArray());
  }

  public static byte[] keyOf(Vacancy vacancy) {
    return key(VACANCIES, vacancy.toByteArray());
  }

  private long number(byte[] key) {
    byte[] stored = store.get(Column.META, key);
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  private void put(byte[] key, byte[] value) {
    Batch batch = new Batch();
    batch.put(Column.META, key, value);
    store.write(batch);
  }

  private static byte[] key(char kind, byte... rest) {
    return KeyRange.metaKey(KeyRange.NODE_GROUP, kind, rest);
  }
}
