package dev.pulsecache.rental;

import dev.pulsecache.rental.BikeService.BikeView;
import dev.pulsecache.rental.RentalApplication.BikeLabel;
import dev.pulsecache.rental.RentalApplication.BikeRepository;
import dev.pulsecache.rental.RentalApplication.RentalRepository;
import dev.pulsecache.rental.RentalApplication.StationRepository;
import dev.pulsecache.spring.PulseCacheable;
import jakarta.validation.constraints.Min;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.data.domain.Pageable;
import org.springframework.data.domain.Sort;
import org.springframework.data.web.PagedModel;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

@RestController
class RentalController {
  private static final Logger log = LoggerFactory.getLogger(RentalController.class);
  private static final Sort BY_NAME = Sort.by("name").descending();

  private final StationRepository stations;
  private final BikeRepository bikes;
  private final RentalRepository rentals;
  private final BikeService bikeService;

  RentalController(
      StationRepository stations,
      BikeRepository bikes,
      RentalRepository rentals,
      BikeService bikeService) {
    this.stations = stations;
    this.bikes = bikes;
    this.rentals = rentals;
    this.bikeService = bikeService;
  }

  @PulseCacheable
  @GetMapping("/stations")
  List<Station> listStations() {
    return stations.findAll(BY_NAME);
  }

  @PulseCacheable
  @GetMapping("/stations/{id}")
  ResponseEntity<Station> getStation(@PathVariable @Min(1) int id) {
    log.info("Reading station {}", id);
    return ResponseEntity.of(stations.findById(id));
  }

  @PulseCacheable
  @GetMapping("/bikes")
  List<BikeView> findBikes(@RequestParam List<Integer> ids) {
    return bikeService.findBikes(ids);
  }

  @PulseCacheable
  @GetMapping("/bikes/search")
  PagedModel<BikeView> searchBikes(@RequestParam BigDecimal maxRate, Pageable pageable) {
    return new PagedModel<>(bikeService.searchBikes(maxRate, pageable));
  }

  @PulseCacheable
  @GetMapping("/bikes/labels")
  List<BikeLabel> listLabels(@RequestParam Bike.Kind kind) {
    return bikes.findByKindOrderById(kind);
  }

  @PulseCacheable
  @GetMapping("/rentals")
  Map<Integer, List<Rental>> listRentals(@RequestParam List<Integer> bikeIds) {
    return rentals.findForBikes(bikeIds).stream().collect(Collectors.groupingBy(Rental::getBikeId));
  }
}
