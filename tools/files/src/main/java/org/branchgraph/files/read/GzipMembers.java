package org.branchgraph.files.read;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** The members of a gzip file in a row. As for gzip itself, only zeros may follow the last. */
final class GzipMembers extends InputStream {
  private final BufferedInputStream file;
  private InputStream member = nullInputStream();

  GzipMembers(BufferedInputStream file) {
    this.file = file;
  }

  @Override
  public int read() throws IOException {
    var one = new byte[1];
    return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int from, int length) throws IOException {
    int count = member.read(into, from, length);
    while (count < 0 && hasMore()) {
      member = new GzipCompressorInputStream(file);
      count = member.read(into, from, length);
    }
    return count;
  }

  private boolean hasMore() throws IOException {
    int next;
    do {
      file.mark(1);
      next = file.read();
    } while (next == 0);
    file.reset();
    return next > 0;
  }

  @Override
  public void close() throws IOException {
    member.close();
    file.close();
  }
}
