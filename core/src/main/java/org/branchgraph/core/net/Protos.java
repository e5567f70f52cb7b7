package org.branchgraph.core.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Parses messages that a node of this cluster wrote. */
public final class Protos {
  private Protos() {}

  public static <M> M parse(Parser<M> parser, byte[] bytes) {
    return parse(parser, bytes, 0);
  }

  public static <M> M parse(Parser<M> parser, byte[] bytes, int offset) {
    try {
      return parser.parseFrom(bytes, offset, bytes.length - offset);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
