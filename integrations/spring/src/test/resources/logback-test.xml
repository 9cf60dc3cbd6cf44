<configuration>
  <include resource="org/springframework/boot/logging/logback/defaults.xml"/>
  <include resource="org/springframework/boot/logging/logback/console-appender.xml"/>
  <root level="ERROR">
    <appender-ref ref="CONSOLE"/>
  </root>
  <appender name="EVENTS" class="ch.qos.logback.core.FileAppender">
    <file>target/events.log</file>
    <encoder><pattern>%X %msg%n</pattern></encoder>
  </appender>
  <logger name="test.events" level="INFO" additivity="false">
    <appender-ref ref="EVENTS"/>
  </logger>
</configuration>
