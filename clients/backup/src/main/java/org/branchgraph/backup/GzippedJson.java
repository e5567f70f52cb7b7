package org.branchgraph.backup;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The form of all objects but chunks. Gzip's checksum shows damage. */
final class GzippedJson {
  private static final ObjectMapper JSON =
      new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private GzippedJson() {}

  static <T> T decode(byte[] stored, Class<T> type) throws IOException {
    try (var in = new GZIPInputStream(new ByteArrayInputStream(stored))) {
      // Only a reader that comes to the end has the checksum compared.
      return JSON.readValue(in.readAllBytes(), type);
    }
  }

  static byte[] encode(Object document) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      JSON.writeValue(out, document);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
