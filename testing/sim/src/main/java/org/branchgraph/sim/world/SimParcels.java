package org.branchgraph.sim.world;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Batch;
import org.branchgraph.core.store.Column;
import org.branchgraph.core.store.PackedContent;
import org.branchgraph.core.store.Parcels;
import org.jspecify.annotations.Nullable;

/** The parcels of a {@link SimStore}. A real store under it gets every call too. */
final class SimParcels implements Parcels {
  private static final long NOT_ADOPTED = Long.MAX_VALUE;

  private static final class Parcel {
    final Batch rows = new Batch();

    /** The number of the batch that adopted it. */
    long adoptedIn = NOT_ADOPTED;
  }

  private final SimStore store;
  private final Map<String, Parcel> parcels = new TreeMap<>();

  SimParcels(SimStore store) {
    this.store = store;
  }

  @Override
  public Writer create(String name) throws IOException {
    Invariants.check(store.usesPacks(), "only a store with packs takes parcels");
    parcels.remove(name);
    RealStore real = store.real();
    return new RowWriter(name, real == null ? null : real.parcels().create(name));
  }

  @Override
  public boolean adopt(String name, Batch batch) {
    Parcel parcel = parcels.get(name);
    if (parcel == null) {
      return false;
    }
    if (parcel.adoptedIn == NOT_ADOPTED) {
      Batch all = new Batch();
      all.changes().addAll(batch.changes());
      all.changes().addAll(parcel.rows.changes());
      parcel.adoptedIn = store.writeToModel(all);
    }
    if (store.real() instanceof RealStore real) {
      Invariants.check(real.adopt(parcel.adoptedIn, name, batch), "the real store has the parcel");
    }
    store.flush();
    return true;
  }

  @Override
  public void discard(String name) {
    parcels.remove(name);
    if (store.real() instanceof RealStore real) {
      real.parcels().discard(name);
    }
  }

  @Override
  public List<String> names() {
    return List.copyOf(parcels.keySet());
  }

  /** The power has failed, and the batches after this one are lost. */
  void goBackTo(long batch) {
    parcels.values().stream()
        .filter(parcel -> parcel.adoptedIn > batch)
        .forEach(parcel -> parcel.adoptedIn = NOT_ADOPTED);
  }

  private final class RowWriter implements Writer {
    private final String name;
    private final @Nullable Writer real;
    private final Parcel parcel = new Parcel();

    RowWriter(String name, @Nullable Writer real) {
      this.name = name;
      this.real = real;
    }

    @Override
    public void add(Column column, byte[] key, byte[] value) throws IOException {
      parcel.rows.put(column, key, column == Column.CONTENT ? PackedContent.unpack(value) : value);
      if (real != null) {
        real.add(column, key, value);
      }
    }

    @Override
    public void finish() throws IOException {
      if (real != null) {
        real.finish();
      }
      parcels.put(name, parcel);
      store.flush();
    }

    @Override
    public void close() throws IOException {
      if (real != null) {
        real.close();
      }
    }
  }
}
