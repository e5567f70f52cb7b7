package org.branchgraph.sim.world;

import java.util.Arrays;
import org.branchgraph.core.runtime.Invariants;
import org.branchgraph.core.store.Cursor;
import org.branchgraph.core.store.PackedContent;

/** Answers from the real store, and fails the run where that differs from the model. */
record ComparedCursor(Cursor real, Cursor model) implements Cursor {
  @Override
  public boolean valid() {
    Invariants.check(real.valid() == model.valid(), "the real store's range ends with the model's");
    return real.valid();
  }

  @Override
  public byte[] key() {
    Invariants.check(Arrays.equals(real.key(), model.key()), "the real store has the model's key");
    return real.key();
  }

  @Override
  public byte[] value() {
    byte[] value = real.value();
    Invariants.check(Arrays.equals(value, model.value()), "the real store has the model's value");
    return value;
  }

  @Override
  public byte[] packedValue() {
    byte[] packed = real.packedValue();
    Invariants.check(
        Arrays.equals(PackedContent.unpack(packed), model.value())
            && real.valueBytes() == model.valueBytes(),
        "the real store has the model's content");
    return packed;
  }

  @Override
  public void next() {
    model.next();
    real.next();
  }

  @Override
  public void seek(byte[] key) {
    model.seek(key);
    real.seek(key);
  }

  @Override
  public void close() {
    model.close();
    real.close();
  }
}
