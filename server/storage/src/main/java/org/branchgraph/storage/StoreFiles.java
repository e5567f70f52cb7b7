package org.branchgraph.storage;

import java.io.IOError;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks the files of an open store, past all of its caches. Damage is an {@link IOError}. */
record StoreFiles(RocksDB db, DiskColumns columns) {
  // From the format of RocksDB's logs, which its manifest has.
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int RECORD_HEADER_BYTES = 7;
  private static final int CRC_MASK = 0xa282ead8;

  /** Shuffled, so that a node which restarts often still comes to all of them. */
  List<String> tables() {
    List<String> paths = new ArrayList<>();
    db.getLiveFilesMetaData().forEach(file -> paths.add(file.path() + file.fileName()));
    Stream.of(columns.records, columns.places)
        .flatMap(tables -> tables.tiers().stream())
        .flatMap(tier -> tier.pieces().stream())
        .map(piece -> piece.table().path.toString())
        .distinct()
        .forEach(paths::add);
    Collections.shuffle(paths);
    return paths;
  }

  /** For a store that nobody writes to. */
  void requireAll() {
    try {
      db.disableFileDeletions();
      try {
        for (String name : db.getLiveFiles(false).files) {
          require(Path.of(db.getName(), name));
        }
        for (Pack pack : columns.packs.all()) {
          require(columns.packs.series.pathOf(pack.file.number()));
        }
      } finally {
        db.enableFileDeletions();
      }
    } catch (IOException | RocksDBException e) {
      throw new IOError(e);
    }
  }

  private static void require(Path file) throws DamagedTableException {
    if (Damage.isUnreadable(file)) {
      throw new DamagedTableException(file, "no access");
    }
  }

  /** A pack that is open can still be read once it is deleted, but not after the next start. */
  void verifyPacksAreThere() {
    for (Pack pack : columns.packs.all()) {
      Path path = columns.packs.series.pathOf(pack.file.number());
      if (Files.notExists(path) && columns.packs.all().contains(pack)) {
        throw new IOError(new DamagedTableException(path, "no file"));
      }
    }
  }

  void verifyTable(String path) {
    for (TieredRecords tables : List.of(columns.records, columns.places)) {
      if (tables.series.includes(Path.of(path))) {
        tables.verify(Path.of(path));
        return;
      }
    }
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(path);
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // Otherwise a compaction has replaced it meanwhile.
      if (tables().contains(path)) {
        throw new IOError(e);
      }
    }
  }

  /** Nothing else reads it before the next start, and RocksDB has no call that checks it. */
  void verifyManifest() {
    Path dir = Path.of(db.getName());
    try {
      Path manifest = dir.resolve(Files.readString(dir.resolve("CURRENT")).strip());
      try (InputStream in = Files.newInputStream(manifest)) {
        byte[] block;
        do {
          block = in.readNBytes(BLOCK_BYTES);
          if (!isWhole(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN))) {
            throw new IOException("checksum mismatch in " + manifest);
          }
        } while (block.length == BLOCK_BYTES);
      }
    } catch (NoSuchFileException replacedMeanwhile) {
      // The next pass reads its successor.
    } catch (IOException e) {
      throw new IOError(e);
    }
  }

  /** A block holds records of {@code crc(4) length(2) type(1) data}. The last may be unfinished. */
  private static boolean isWhole(ByteBuffer block) {
    while (block.remaining() >= RECORD_HEADER_BYTES) {
      int masked = block.getInt();
      int length = 1 + Short.toUnsignedInt(block.getShort());
      if (length > block.remaining()) {
        return block.limit() < BLOCK_BYTES;
      }
      CRC32C crc = new CRC32C();
      crc.update(block.array(), block.position(), length);
      if (masked != Integer.rotateRight((int) crc.getValue(), 15) + CRC_MASK) {
        return false;
      }
      block.position(block.position() + length);
    }
    return true;
  }
}
