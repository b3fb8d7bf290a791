<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss} %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="io.tierlog" level="INFO"/>
  <!-- The stock clients log a warning for each retry, which would slow the generator during a failover. -->
  <!-- When a whole group closes, its members report each callback that they no longer ran. -->
  <logger name="org.apache.kafka.clients.consumer.internals.ConsumerMembershipManager" level="OFF"/>
  <root level="ERROR">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
