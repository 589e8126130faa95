package io.mergepool.format.encoding;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Decides whether this JVM uses {@link VectorKernels}. Without them, scalar loops and the Zstandard library do the same work. */
public final class VectorSupport {
    /** Requires {@code --add-modules=jdk.incubator.vector}, 512-bit vectors and the optimizing compiler. */
    public static final boolean IS_ENABLED =
            ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
                    && hasOptimizingCompiler()
                    && VectorKernels.hasWideVectors();

    private VectorSupport() {}

    /** Without it, every vector is an object on the heap. */
    private static boolean hasOptimizingCompiler() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return options != null
                && options.getVMOption("TieredStopAtLevel").getValue().equals("4");
    }
}
