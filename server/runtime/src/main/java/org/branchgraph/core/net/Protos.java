package org.branchgraph.core.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;

/** Parses messages that a node of this cluster wrote. */
public final class Protos {
  /** Earlier releases took requests of 100 levels, and logged parts of them some levels down. */
  private static final int DEPTH_MAX = 128;

  private Protos() {}

  public static <M> M parse(Parser<M> parser, byte[] bytes) {
    return parse(parser, bytes, 0);
  }

  /** The message's byte fields are views of the array, which must not change. */
  public static <M> M parseShared(Parser<M> parser, byte[] bytes, int offset) {
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset).newCodedInput();
    input.enableAliasing(true);
    return parse(parser, input);
  }

  public static <M> M parse(Parser<M> parser, byte[] bytes, int offset) {
    return parse(parser, UnsafeByteOperations.unsafeWrap(bytes, offset, bytes.length - offset));
  }

  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    return parse(parser, bytes.newCodedInput());
  }

  private static <M> M parse(Parser<M> parser, CodedInputStream input) {
    input.setRecursionLimit(DEPTH_MAX);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
