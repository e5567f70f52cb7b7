package org.branchgraph.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class DamageTest {
  private static RocksDBException ioError(String state) {
    return new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, state));
  }

  @Test
  void aSectorThatCannotBeReadIsDamage() {
    assertThat(ioError("While pread offset 0 len 812: 000012.sst: Input/output error"))
        .matches(Damage::is);
  }

  @Test
  void aDiskThatTakesNoWritesIsNotAndNorIsABug() {
    assertThat(Damage.is(ioError("While appending to file: 000013.sst: Input/output error")))
        .isFalse();
    assertThat(Damage.is(new InternalError("a bug"))).isFalse();
  }
}
