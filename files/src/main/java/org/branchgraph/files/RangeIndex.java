package org.branchgraph.files;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.branchgraph.api.Value;
import org.jspecify.annotations.Nullable;

/**
 * An index of evenly spaced integers, which pandas keeps in a Parquet file's metadata and in no
 * column. It may well hold the ids.
 */
record RangeIndex(String name, long start, long stop, long step) {
  /** The index in pandas' metadata, or null if it is no range. */
  static @Nullable RangeIndex of(String metadata) throws IOException {
    Map<String, String> index = new HashMap<>();
    try (JsonParser json = JsonValues.JSON.createParser(metadata)) {
      for (JsonToken token; (token = json.nextToken()) != null; ) {
        String path = json.getParsingContext().pathAsPointer().toString();
        if (token.isScalarValue()
            && token != JsonToken.VALUE_NULL
            && path.startsWith("/index_columns/0/")) {
          index.put(json.currentName(), json.getText());
        }
      }
    }
    return "range".equals(index.get("kind"))
        ? new RangeIndex(
            index.getOrDefault("name", ParquetFile.PANDAS_INDEX),
            Long.parseLong(index.getOrDefault("start", "0")),
            Long.parseLong(index.getOrDefault("stop", "0")),
            Long.parseLong(index.getOrDefault("step", "1")))
        : null;
  }

  long size() {
    return Math.max(0, Math.ceilDiv(stop - start, step));
  }

  /** The index of a row, which counts from 1. */
  Value at(long row) {
    return Value.newBuilder().setInteger(start + (row - 1) * step).build();
  }
}
