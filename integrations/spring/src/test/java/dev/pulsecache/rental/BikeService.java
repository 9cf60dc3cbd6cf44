package dev.pulsecache.rental;

import dev.pulsecache.rental.RentalApplication.BikeRepository;
import dev.pulsecache.rental.RentalApplication.DisplaySettings;
import dev.pulsecache.rental.RentalApplication.Tariff;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.math.BigDecimal;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.data.domain.Page;
import org.springframework.data.domain.Pageable;
import org.springframework.data.jpa.domain.Specification;
import org.springframework.stereotype.Service;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.util.StringUtils;

@Service
@Transactional(readOnly = true)
class BikeService {
  record BikeView(String title, String station, String bought, String rate, List<String> perks) {}

  private static final Logger log = LoggerFactory.getLogger(BikeService.class);
  private static final Comparator<Bike> NEWEST_FIRST =
      Comparator.comparing(Bike::getBoughtOn).reversed().thenComparingInt(Bike::getId);
  private static final DateTimeFormatter MONTH_FORMAT =
      DateTimeFormatter.ofPattern("MMMM yyyy", Locale.US);

  private final BikeRepository bikes;
  private final Tariff tariff;
  private final DisplaySettings display;
  private final Counter searchCounter;

  BikeService(BikeRepository bikes, Tariff tariff, DisplaySettings display, MeterRegistry meters) {
    this.bikes = bikes;
    this.tariff = tariff;
    this.display = display;
    this.searchCounter = meters.counter("bike.searches");
  }

  public List<BikeView> findBikes(List<Integer> ids) {
    if (log.isDebugEnabled()) {
      log.debug("Finding {} bikes", ids.size());
    }
    return bikes.findByIdIn(ids).stream()
        .filter(bike -> !display.getHiddenLabels().contains(bike.getLabel()))
        .sorted(NEWEST_FIRST)
        .map(this::createView)
        .toList();
  }

  public Page<BikeView> searchBikes(BigDecimal maxRate, Pageable pageable) {
    searchCounter.increment();
    Specification<Bike> isAffordable =
        (bike, _, criteria) -> criteria.le(bike.get("hourlyRate"), maxRate);
    return bikes.findAll(isAffordable, pageable).map(this::createView);
  }

  private BikeView createView(Bike bike) {
    String kind =
        switch (bike.getKind()) {
          case CITY -> display.getTitles().getOrDefault("city", "bike");
          case CARGO -> "cargo bike";
        };
    return new BikeView(
        StringUtils.capitalize(bike.getLabel()) + " " + kind,
        bike.getStation().getName(),
        MONTH_FORMAT.format(bike.getBoughtOn()),
        String.format(Locale.US, "%.1f %s", bike.getHourlyRate(), tariff.currency()),
        tariff.perks());
  }
}
