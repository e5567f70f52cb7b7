package org.branchgraph.core.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;

/** Parses messages that a node of this cluster wrote. */
public final class Protos {
  private Protos() {}

  public static <M> M parse(Parser<M> parser, byte[] bytes) {
    return parse(parser, bytes, 0);
  }

  /** The message's byte fields are views of the array, which must not change. */
  public static <M> M parseShared(Parser<M> parser, byte[] bytes, int offset) {
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset).newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <M> M parse(Parser<M> parser, byte[] bytes, int offset) {
    return parse(parser, UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset));
  }

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
