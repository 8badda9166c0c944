package io.sunlog.node.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Generates the class that one would write by hand for a record: it passes each accessor's result
 * to that field's codec, and the codecs' results to the constructor. A loop over method handles
 * takes three times the CPU time. See journal/derived-codec.md.
 */
final class CodecCompiler {
  private static final ClassDesc READER = describeClass(WireReader.class);
  private static final ClassDesc WRITER = describeClass(WireWriter.class);
  private static final ClassDesc NUMBER_CODEC = describeClass(NumberCodec.class);
  private static final ClassDesc VALUE_CODEC = describeClass(ValueCodec.class);
  private static final MethodTypeDesc READ_VALUE = MethodTypeDesc.of(CD_Object, READER, CD_int);

  private final ClassDesc record;
  private final RecordComponent[] components;

  private CodecCompiler(Class<?> type) {
    record = describeClass(type);
    components = type.getRecordComponents();
  }

  /**
   * {@code fieldCodecs} has a {@link NumberCodec} for each primitive component, and a {@link
   * ValueCodec} for each other one.
   */
  @SuppressWarnings("unchecked") // The generated class implements both interfaces for T.
  static <T> ValueCodec<T> compileCodec(Class<T> type, List<Object> fieldCodecs)
      throws ReflectiveOperationException {
    byte[] bytes = new CodecCompiler(type).generateClass(type.getSimpleName());
    Object codec =
        MethodHandles.lookup()
            .defineHiddenClassWithClassData(bytes, fieldCodecs, true)
            .lookupClass()
            .getConstructor()
            .newInstance();
    return new ValueCodec<>(type, (BiConsumer<T, WireWriter>) codec, (ValueCodec.Decoder<T>) codec);
  }

  private byte[] generateClass(String recordName) {
    int flags = ClassFile.ACC_PUBLIC;
    return ClassFile.of()
        .build(
            ClassDesc.of(CodecCompiler.class.getPackageName(), recordName + "Codec"),
            builder ->
                builder
                    .withInterfaceSymbols(
                        describeClass(BiConsumer.class), describeClass(ValueCodec.Decoder.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        flags,
                        code ->
                            code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "accept",
                        MethodTypeDesc.of(CD_void, CD_Object, CD_Object),
                        flags,
                        this::generateEncoder)
                    .withMethodBody("readValue", READ_VALUE, flags, this::generateDecoder));
  }

  /** The parameters are the record and the writer. */
  private void generateEncoder(CodeBuilder code) {
    code.aload(1).checkcast(record).astore(1).aload(2).checkcast(WRITER).astore(2);
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      loadFieldCodec(code, index)
          .aload(1)
          .invokevirtual(
              record, components[index].getName(), MethodTypeDesc.of(describeClass(type)));
      if (type.isPrimitive() && type != long.class) {
        code.i2l();
      }
      code.aload(2);
      if (type.isPrimitive()) {
        code.invokevirtual(
            NUMBER_CODEC, "writeNumber", MethodTypeDesc.of(CD_void, CD_long, WRITER));
      } else {
        code.invokevirtual(
            VALUE_CODEC, "writeValue", MethodTypeDesc.of(CD_void, CD_Object, WRITER));
      }
    }
    code.return_();
  }

  /** The parameters are the reader and the replica count. */
  private void generateDecoder(CodeBuilder code) {
    code.new_(record).dup();
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      loadFieldCodec(code, index).aload(1).iload(2);
      if (type.isPrimitive()) {
        code.invokevirtual(NUMBER_CODEC, "readNumber", MethodTypeDesc.of(CD_long, READER, CD_int));
      } else {
        code.invokevirtual(VALUE_CODEC, "readValue", READ_VALUE).checkcast(describeClass(type));
      }
      if (type.isPrimitive() && type != long.class) {
        code.l2i();
      }
    }
    List<ClassDesc> types =
        Arrays.stream(components).map(component -> describeClass(component.getType())).toList();
    code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types)).areturn();
  }

  private CodeBuilder loadFieldCodec(CodeBuilder code, int index) {
    return code.ldc(
        DynamicConstantDesc.ofNamed(
            ConstantDescs.BSM_CLASS_DATA_AT,
            ConstantDescs.DEFAULT_NAME,
            components[index].getType().isPrimitive() ? NUMBER_CODEC : VALUE_CODEC,
            index));
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
