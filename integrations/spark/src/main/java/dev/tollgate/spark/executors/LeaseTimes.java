package dev.tollgate.spark.executors;

import java.time.Duration;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEnv;
import scala.PartialFunction;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** On the driver. Given the ID of some {@link Slots}, it tells an executor the {@link Duration} for which their tasks may still run. */
record LeaseTimes(RpcEnv rpcEnv) implements RpcEndpoint {
    static final String NAME = "tollgate-leases";

    static void addTo(SparkEnv driver) {
        driver.rpcEnv().setupEndpoint(NAME, new LeaseTimes(driver.rpcEnv()));
    }

    @Override
    public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext call) {
        return new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(Object message) {
                return message instanceof String;
            }

            @Override
            public BoxedUnit apply(Object slots) {
                call.reply(Slots.timeLeft((String) slots));
                return BoxedUnit.UNIT;
            }
        };
    }
}
